# Four followers die in the rush, so every commit needs all five that are left.
name: four-dead
seed: 102
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 6s, rate: 90000}
  - {name: degraded, for: 12s, rate: 90000}
faults:
  - {at: 14s, do: kill, nodes: [follower, follower, follower, follower]}
