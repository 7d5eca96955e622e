# Four followers' disks become 100 times slower in the rush.
name: four-slow
seed: 103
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
  - {at: 14s, do: disk, nodes: [follower, follower, follower, follower], sync: 200ms, mib_per_s: 0.11}
