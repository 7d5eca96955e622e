# Weir against etcd on nine slowed disks.
trials:
  # The best that a closed loop reaches, and then a rush from a client that keeps the same window.
  - {system: etcd, mode: put, slow_disk: true, env: [GOGC=400], runs: 3, spare: 22s, loads: [{window: 3072, warm: 2s, for: 15s}, {rate: 90000, window: 3072, warm: 2s, for: 15s}]}
  - {system: etcd, mode: txn, slow_disk: true, env: [GOGC=400], settings: [--backend-batch-limit=100000, --backend-batch-interval=500ms], runs: 3, spare: 22s, loads: [{batch: 128, window: 32, warm: 2s, for: 15s}]}
  - {system: etcd, mode: packed, slow_disk: true, env: [GOGC=400], runs: 3, spare: 22s, loads: [{batch: 128, window: 32, warm: 2s, for: 15s}, {batch: 128, rate: 90000, window: 32, warm: 2s, for: 15s}]}
  # The rush from clients that limit nothing. Single puts at this rate are more than one driver can send.
  - {system: etcd, mode: txn, slow_disk: true, env: [GOGC=400], runs: 3, spare: 5m, loads: [{batch: 128, rate: 90000, warm: 2s, for: 15s}]}
  - {system: weir, mode: stream, slow_disk: true, runs: 3, spare: 6s, loads: [{rate: 90000, warm: 2s, for: 15s}]}
  # The window caps the driver's connections. With no cap it spends its cores on dialling.
  - {system: weir, mode: http, slow_disk: true, runs: 3, spare: 6s, loads: [{rate: 90000, window: 4096, warm: 2s, for: 10s}]}
