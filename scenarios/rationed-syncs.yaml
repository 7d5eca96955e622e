# Month-end on disks that allow 60 syncs a second, as a cloud volume with a low IOPS cap does.
name: rationed-syncs
seed: 35
cluster: {validators: 9, disk: {sync: 1ms, syncs_per_s: 60}}
interface: grpc
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, read_back: 0.001}
phases:
  - {name: start, for: 3s, rate: 25000}
  - {name: normal, for: 7s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 30s, rate: 90000}
