# Weir, NATS and etcd on each of three disks, short enough for one machine with five servers.
# The windows come from the sweeps in journal/comparison.md.
trials:
  # Syncs of 50 ms, with no limit on bytes.
  - {system: weir, mode: stream, disk: {sync: 50ms}, connections: 2, runs: 3, loads: [{window: 8192, warm: 2s, for: 4s}, {window: 16384, warm: 2s, for: 4s}, {batch: 128, window: 192, warm: 2s, for: 4s}]}
  - {system: etcd, mode: put, disk: {sync: 50ms}, env: [GOGC=400], runs: 3, loads: [{window: 8192, warm: 2s, for: 4s}]}
  - {system: etcd, mode: txn, disk: {sync: 50ms}, env: [GOGC=400], settings: [--backend-batch-limit=100000, --backend-batch-interval=500ms], runs: 3, loads: [{batch: 128, window: 192, warm: 2s, for: 4s}, {batch: 1000, window: 64, warm: 2s, for: 4s}]}
  - {system: etcd, mode: packed, disk: {sync: 50ms}, env: [GOGC=400], runs: 3, loads: [{batch: 1000, window: 64, warm: 2s, for: 4s}]}
  - {system: nats, mode: publish, disk: {sync: 50ms}, to_leader: true, connections: 4, runs: 3, loads: [{window: 8192, warm: 2s, for: 4s}]}
  - {system: nats, mode: atomic, disk: {sync: 50ms}, to_leader: true, connections: 4, runs: 3, loads: [{batch: 1000, window: 16, warm: 2s, for: 4s}]}
  # Syncs of 2 ms, at 11 MiB/s.
  - {system: weir, mode: stream, slow_disk: true, connections: 2, runs: 3, loads: [{window: 2048, warm: 2s, for: 5s}, {batch: 128, window: 16, warm: 2s, for: 5s}]}
  - {system: etcd, mode: txn, slow_disk: true, env: [GOGC=400], settings: [--backend-batch-limit=100000, --backend-batch-interval=500ms], runs: 3, loads: [{batch: 128, window: 32, warm: 2s, for: 5s}]}
  - {system: etcd, mode: packed, slow_disk: true, env: [GOGC=400], runs: 3, loads: [{batch: 128, window: 32, warm: 2s, for: 5s}]}
  - {system: nats, mode: publish, slow_disk: true, to_leader: true, connections: 4, runs: 3, loads: [{window: 2048, warm: 2s, for: 5s}]}
  - {system: nats, mode: packed, slow_disk: true, to_leader: true, connections: 4, runs: 3, loads: [{batch: 1000, window: 12, warm: 2s, for: 5s}]}
  # The machine's own disk.
  - {system: weir, mode: stream, connections: 2, runs: 3, loads: [{window: 2048, warm: 1s, for: 3s}, {batch: 100, window: 128, warm: 1s, for: 3s}, {batch: 500, window: 64, warm: 1s, for: 3s}]}
  - {system: weir, mode: http, runs: 3, loads: [{window: 1536, warm: 1s, for: 3s}]}
  - {system: etcd, mode: put, env: [GOGC=400], settings: [--backend-batch-limit=100000, --backend-batch-interval=500ms], runs: 3, loads: [{window: 3072, warm: 1s, for: 3s}]}
  - {system: etcd, mode: txn, env: [GOGC=400], runs: 3, loads: [{batch: 128, window: 24, warm: 1s, for: 3s}, {batch: 500, window: 24, warm: 1s, for: 3s}]}
  - {system: etcd, mode: packed, env: [GOGC=400], runs: 3, loads: [{batch: 128, window: 32, warm: 1s, for: 3s}, {batch: 1000, window: 16, warm: 1s, for: 3s}]}
  - {system: nats, mode: publish, to_leader: true, connections: 4, runs: 3, loads: [{window: 1024, warm: 1s, for: 3s}, {window: 4096, warm: 1s, for: 3s}]}
  - {system: nats, mode: atomic, to_leader: true, connections: 4, runs: 3, loads: [{batch: 250, window: 16, warm: 1s, for: 3s}]}
  - {system: nats, mode: packed, to_leader: true, connections: 4, runs: 3, loads: [{batch: 1000, window: 8, warm: 1s, for: 3s}, {batch: 1000, window: 32, warm: 1s, for: 3s}]}
