# Weir against NATS JetStream on five machines' own disks.
trials:
  - {system: nats, mode: publish, to_leader: true, connections: 4, runs: 3, spare: 15s, loads: [{window: 1024, warm: 1s, for: 8s}, {window: 4096, warm: 1s, for: 8s}]}
  - {system: nats, mode: atomic, to_leader: true, connections: 4, runs: 3, spare: 17s, loads: [{batch: 250, window: 16, warm: 2s, for: 10s}]}
  - {system: nats, mode: packed, to_leader: true, connections: 4, runs: 3, spare: 27s, loads: [{batch: 1000, window: 8, warm: 2s, for: 10s}]}
  - {system: weir, mode: stream, connections: 2, runs: 3, spare: 14s, loads: [{window: 2048, warm: 1s, for: 8s}, {window: 8192, warm: 1s, for: 8s}, {batch: 100, window: 64, warm: 1s, for: 8s}, {batch: 100, window: 128, warm: 1s, for: 8s}]}
  - {system: weir, mode: http, runs: 3, spare: 6s, loads: [{window: 1536, warm: 1s, for: 8s}]}
