# Every mode but Kafka's for a moment, to show that a setup works. Its figures mean nothing.
trials:
  - {system: weir, mode: http, loads: [{window: 8, for: 1s}]}
  - {system: weir, mode: stream, slow_disk: true, loads: [{batch: 10, window: 4, for: 1s}, {rate: 500, for: 1s}]}
  - {system: nats, mode: publish, slow_disk: true, loads: [{window: 8, for: 1s}]}
  - {system: nats, mode: atomic, to_leader: true, loads: [{batch: 10, window: 4, for: 1s}]}
  - {system: nats, mode: fast, loads: [{batch: 10, window: 4, for: 1s}]}
  - {system: nats, mode: packed, loads: [{batch: 10, rate: 1000, window: 4, for: 1s}]}
  - {system: etcd, mode: put, disk: {sync: 5ms}, loads: [{window: 8, for: 1s}]}
  - {system: etcd, mode: txn, to_leader: true, loads: [{batch: 10, window: 4, for: 1s}]}
  - {system: etcd, mode: packed, loads: [{batch: 10, window: 4, for: 1s}]}
