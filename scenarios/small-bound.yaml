# The rush with a bound of 1,000 writes.
name: small-bound
seed: 118
cluster: {max_backlog: 1000, disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 15s, rate: 90000}
