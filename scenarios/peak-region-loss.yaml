# peak.yaml, in which the leader's region goes silent for 8 s.
# On one 32-core machine, run it with --scale 0.25. On separate machines, cap the disks from outside.
# A real retention outlasts a rush, so no IDs are sealed during one. Test disks are smaller, and remember_ids: 0 stands in for that.
name: peak-region-loss
cluster:
  validators: 9
  signatures: ed25519
  tls: true
  disk: {sync: 2ms, mib_per_s: 125}
  retain_mib: 3072
  remember_ids: 0
  regions: {home: 3, near: 3, far: 3}
  region_round_trips: {home-near: 10ms, home-far: 30ms, near-far: 30ms}
edges: 3
interface: grpc
readers: 3
gateways:
  - {name: wallets, count: 2, share: 85, zipf: 0.4, outboxes: 24, ordered: true, batch: 1000, resend: {fraction: 0.001, after: 5s}}
  - {name: institutions, count: 14000, share: 10, zipf: 0.9, batch: 10, read_back: 0.001}
  - {name: merchants, count: 1000000, share: 5, zipf: 0.6, batch: 1, through: edges}
phases:
  - {name: normal, for: 10s, rate: 43000}
  - {name: onset, for: 2s, rate: 1080000}
  - {name: rush, for: 75s, rate: 1080000}
  - {name: after, for: 15s, rate: 43000}
faults:
  - {at: 25s, do: pause, region: leader, for: 8s}
