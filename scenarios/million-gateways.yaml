# The usual rush with a million gateways registered. The quiet start lets validators save them.
name: million-gateways
seed: 110
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
  - {name: idle, count: 965000, share: 0}
phases:
  - {name: quiet, for: 10s, rate: 1000}
  - {name: normal, for: 4s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 15s, rate: 90000}
