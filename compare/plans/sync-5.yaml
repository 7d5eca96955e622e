# All three systems on five disks whose syncs take 50 ms, with no limit on bytes.
# At 100 ms or more a write, a closed loop needs a wide window, so each system gets three widths to find its best.
trials:
  # One record a request.
  - {system: weir, mode: stream, disk: {sync: 50ms}, connections: 2, runs: 3, spare: 20s, loads: &single [{window: 2048, warm: 2s, for: 6s}, {window: 8192, warm: 2s, for: 6s}, {window: 16384, warm: 2s, for: 6s}]}
  - {system: etcd, mode: put, disk: {sync: 50ms}, env: [GOGC=400], runs: 3, spare: 30s, loads: *single}
  - {system: nats, mode: publish, disk: {sync: 50ms}, to_leader: true, connections: 4, runs: 3, spare: 60s, loads: *single}
  # Batches.
  - {system: weir, mode: stream, disk: {sync: 50ms}, connections: 2, runs: 3, spare: 40s, loads: &batched [{batch: 128, window: 64, warm: 2s, for: 6s}, {batch: 128, window: 192, warm: 2s, for: 6s}, {batch: 128, window: 512, warm: 2s, for: 6s}]}
  - {system: etcd, mode: txn, disk: {sync: 50ms}, env: [GOGC=400], settings: [--backend-batch-limit=100000, --backend-batch-interval=500ms], runs: 3, spare: 60s, loads: *batched}
  # NATS allows 50 atomic batches in flight.
  - {system: nats, mode: atomic, disk: {sync: 50ms}, to_leader: true, connections: 4, runs: 3, spare: 60s, loads: [{batch: 128, window: 16, warm: 2s, for: 6s}, {batch: 128, window: 48, warm: 2s, for: 6s}, {batch: 250, window: 48, warm: 2s, for: 6s}]}
