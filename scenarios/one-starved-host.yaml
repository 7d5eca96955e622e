# A small peak in which one host withholds a quarter of the time. Keep the data in memory, with --dir /dev/shm.
name: one-starved-host
cluster:
  validators: 9
  disk: {sync: 2ms, mib_per_s: 12}
  regions: {home: 3, near: 3, far: 3}
  region_round_trips: {home-near: 10ms, home-far: 30ms, near-far: 30ms}
interface: grpc
readers: 3
gateways:
  - {name: wallets, count: 2, share: 85, zipf: 0.4, outboxes: 12, ordered: true, payload: json, batch: 200}
  - {name: institutions, count: 3000, share: 15, zipf: 0.9, payload: json, batch: 10}
phases:
  - {name: normal, for: 3s, rate: 10000}
  - {name: onset, for: 3s, rate: 235000}
  - {name: rush, for: 14s, rate: 235000}
faults:
  - {at: 1s, for: 19s, do: withhold, nodes: [4], part: 0.25, pauses: [2ms, 80ms]}
