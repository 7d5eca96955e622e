# One of three validators is wiped in a rush, on very slow disks. No voter is to
# spare, so the cluster must hold back until that one is current.
name: wiped-in-a-rush
seed: 141
cluster: {validators: 3, disk: {sync: 2ms, mib_per_s: 0.3}}
readers: 1
gateways:
  - {name: merchants, count: 1000, zipf: 0.9}
phases:
  - {name: rush, for: 60s, rate: 2500}
  - {name: wiped, for: 160s, rate: 2500}
faults:
  - {at: 60s, do: wipe, nodes: [follower], for: 1s}
