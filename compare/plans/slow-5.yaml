# Weir against NATS JetStream on five slowed disks.
trials:
  # The best that a closed loop reaches, and then a rush from a client that keeps the same window.
  - {system: nats, mode: publish, slow_disk: true, to_leader: true, connections: 4, runs: 3, spare: 14s, loads: [{window: 2048, warm: 2s, for: 15s}, {rate: 90000, window: 2048, warm: 2s, for: 15s}]}
  - {system: nats, mode: packed, slow_disk: true, to_leader: true, connections: 4, runs: 3, spare: 12s, loads: [{batch: 1000, window: 12, warm: 2s, for: 15s}, {batch: 128, rate: 90000, window: 16, warm: 2s, for: 15s}]}
  # The rush from clients that limit nothing.
  - {system: nats, mode: publish, slow_disk: true, to_leader: true, connections: 4, runs: 3, spare: 85s, loads: [{rate: 90000, warm: 2s, for: 15s}]}
  - {system: weir, mode: stream, slow_disk: true, runs: 3, spare: 6s, loads: [{rate: 90000, warm: 2s, for: 15s}]}
  # The window caps the driver's connections. With no cap it spends its cores on dialling.
  - {system: weir, mode: http, slow_disk: true, runs: 3, spare: 6s, loads: [{rate: 90000, window: 4096, warm: 2s, for: 10s}]}
