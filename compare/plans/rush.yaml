# A rush on all four systems, on two modelled disks, for one machine with five servers: the published figures.
# A load with a window drops the excess in the driver. The windows come from journal/comparison-of-0.7.0.md.
# A load with no window sends everything. It comes last, since a peer then needs a minute to recover.
# Kafka warms up for longer, for Java's compiler. It syncs three files an append, so one trial charges a third for each.
trials:
  # Disks of 11 MiB/s.
  - {system: weir, mode: stream, signatures: ed25519, slow_disk: true, runs: 3, spare: 90s, loads: [{batch: 128, rate: 90000, window: 20, warm: 2s, for: 8s}, {batch: 128, rate: 90000, warm: 2s, for: 4s}]}
  - {system: weir, mode: stream, signatures: synthetic, slow_disk: true, runs: 3, spare: 90s, loads: [{batch: 128, rate: 90000, window: 20, warm: 2s, for: 8s}]}
  - {system: kafka, mode: produce, connections: 4, env: [KAFKA_HEAP_OPTS=-Xms2g -Xmx2g], slow_disk: true, runs: 3, spare: 3m, loads: [{batch: 1200, rate: 90000, window: 2, warm: 15s, for: 8s}, {batch: 1000, rate: 90000, warm: 2s, for: 4s}]}
  - {system: kafka, mode: produce, connections: 4, env: [KAFKA_HEAP_OPTS=-Xms2g -Xmx2g], disk: {sync: 667us, mib_per_s: 11}, runs: 3, spare: 90s, loads: [{batch: 800, rate: 90000, window: 2, warm: 15s, for: 8s}, {batch: 1100, rate: 90000, window: 2, warm: 2s, for: 8s}]}
  - {system: etcd, env: [GOGC=400], mode: txn, settings: [--backend-batch-limit=200, --backend-batch-interval=10ms], slow_disk: true, runs: 3, spare: 5m, loads: [{batch: 128, rate: 90000, window: 4, warm: 2s, for: 8s}, {batch: 128, rate: 90000, warm: 2s, for: 4s}]}
  - {system: etcd, env: [GOGC=400], mode: packed, settings: [--backend-batch-interval=10ms], slow_disk: true, runs: 3, spare: 90s, loads: [{batch: 128, rate: 90000, window: 8, warm: 2s, for: 8s}]}
  - {system: nats, to_leader: true, connections: 4, mode: atomic, slow_disk: true, runs: 3, spare: 90s, loads: [{batch: 128, rate: 90000, window: 1, warm: 2s, for: 8s}]}
  - {system: nats, to_leader: true, connections: 4, mode: packed, slow_disk: true, runs: 3, spare: 3m, loads: [{batch: 128, rate: 90000, window: 2, warm: 2s, for: 8s}, {batch: 128, rate: 90000, warm: 2s, for: 4s}]}
  # Disks of 125 MiB/s.
  - {system: weir, mode: stream, signatures: ed25519, disk: {sync: 2ms, mib_per_s: 125}, runs: 3, spare: 90s, loads: [{batch: 500, rate: 800000, window: 28, warm: 2s, for: 8s}, {batch: 500, rate: 800000, warm: 2s, for: 4s}]}
  - {system: weir, mode: stream, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 125}, runs: 3, spare: 90s, loads: [{batch: 500, rate: 800000, window: 32, warm: 2s, for: 8s}]}
  - {system: kafka, mode: produce, connections: 4, env: [KAFKA_HEAP_OPTS=-Xms2g -Xmx2g], disk: {sync: 2ms, mib_per_s: 125}, runs: 3, spare: 90s, loads: [{batch: 3800, rate: 800000, window: 3, warm: 15s, for: 8s}]}
  - {system: kafka, mode: produce, connections: 4, env: [KAFKA_HEAP_OPTS=-Xms2g -Xmx2g], disk: {sync: 667us, mib_per_s: 125}, runs: 3, spare: 90s, loads: [{batch: 3500, rate: 800000, window: 3, warm: 15s, for: 8s}]}
  - {system: etcd, env: [GOGC=400], mode: txn, disk: {sync: 2ms, mib_per_s: 125}, runs: 3, spare: 90s, loads: [{batch: 500, rate: 800000, window: 4, warm: 2s, for: 8s}]}
  - {system: etcd, env: [GOGC=400], mode: packed, disk: {sync: 2ms, mib_per_s: 125}, runs: 3, spare: 90s, loads: [{batch: 1000, rate: 800000, window: 4, warm: 2s, for: 8s}]}
  - {system: nats, to_leader: true, connections: 4, mode: atomic, disk: {sync: 2ms, mib_per_s: 125}, runs: 3, spare: 90s, loads: [{batch: 250, rate: 800000, window: 4, warm: 2s, for: 8s}]}
  - {system: nats, to_leader: true, connections: 4, mode: packed, disk: {sync: 2ms, mib_per_s: 125}, runs: 3, spare: 90s, loads: [{batch: 1000, rate: 800000, window: 4, warm: 2s, for: 8s}]}
