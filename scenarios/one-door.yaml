# The whole rush enters through one validator, in batches.
name: one-door
seed: 117
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
interface: grpc
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, batch: 64, via: [4]}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 15s, rate: 90000}
