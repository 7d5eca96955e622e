# A small peak meets one fault after another. The report gives the seconds that each left light gateways unserved.
name: availability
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
  - {name: onset, for: 4s, rate: 235000}
  - {name: rush, for: 68s, rate: 235000}
faults:
  - {at: 6s, do: move_leader, nodes: [2]}
  - {at: 11s, do: restart, nodes: [leader]}
  - {at: 16s, do: restart, nodes: [8]}
  - {at: 21s, do: kill, nodes: [9], for: 1s}
  - {at: 27s, do: kill, nodes: [leader], for: 1s}
  - {at: 34s, do: pause, region: leader, for: 2s}
  - {at: 48s, do: wipe, nodes: [7], for: 1s}
  - {at: 56s, do: power_loss, nodes: [all], for: 1s}
