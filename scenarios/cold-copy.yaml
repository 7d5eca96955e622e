# A small peak loses power while a wiped validator copies the log, so the rest of that must be read from disks.
name: cold-copy
cluster:
  validators: 9
  disk: {sync: 2ms, mib_per_s: 12}
  retain_mib: 256
  remember_ids: 0
  regions: {home: 3, near: 3, far: 3}
  region_round_trips: {home-near: 10ms, home-far: 30ms, near-far: 30ms}
interface: grpc
readers: 3
gateways:
  - {name: wallets, count: 2, share: 85, zipf: 0.4, outboxes: 12, ordered: true, payload: json, batch: 200}
  - {name: institutions, count: 3000, share: 15, zipf: 0.9, payload: json, batch: 10}
phases:
  - {name: rush, for: 24s, rate: 235000}
  - {name: cut, for: 8s, rate: 235000}
  - {name: copying, for: 18s, rate: 235000}
faults:
  - {at: 20s, do: wipe, nodes: [7], for: 1s}
  - {at: 24s, do: power_loss, nodes: [all], for: 1s}
