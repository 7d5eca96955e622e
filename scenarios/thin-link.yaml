# In the rush, one follower's network falls to half of what the log needs, and then the leader's to less than two copies of it.
name: thin-link
seed: 36
cluster: {validators: 9, disk: {sync: 2ms, mib_per_s: 11}}
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: thin-follower, for: 15s, rate: 90000}
  - {name: thin-leader, for: 15s, rate: 90000}
  - {name: after, for: 120s, rate: 25000, until_settled: true}
faults:
  - {at: 4s, do: link, nodes: [follower], mbit_per_s: 45, for: 15s}
  - {at: 19s, do: link, nodes: [leader], mbit_per_s: 150, for: 15s}
