# Weir against etcd on nine machines' own disks.
trials:
  - {system: etcd, mode: put, env: [GOGC=400], settings: [--backend-batch-limit=100000, --backend-batch-interval=500ms], runs: 3, spare: 22s, loads: [{window: 2048, warm: 1s, for: 8s}, {window: 3072, warm: 1s, for: 8s}]}
  - {system: etcd, mode: txn, env: [GOGC=400], runs: 3, spare: 22s, loads: [{batch: 128, window: 24, warm: 1s, for: 8s}, {batch: 500, window: 12, warm: 1s, for: 8s}]}
  - {system: etcd, mode: packed, env: [GOGC=400], runs: 3, spare: 22s, loads: [{batch: 128, window: 32, warm: 2s, for: 10s}]}
  - {system: weir, mode: stream, connections: 2, runs: 3, spare: 11s, loads: [{window: 8192, warm: 1s, for: 8s}, {batch: 100, window: 128, warm: 1s, for: 8s}]}
  - {system: weir, mode: http, runs: 3, spare: 6s, loads: [{window: 2048, warm: 1s, for: 8s}]}
