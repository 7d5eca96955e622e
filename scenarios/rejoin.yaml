# A wiped validator fetches 5 million records at normal load. The disks are fast only while the log fills.
name: rejoin
seed: 114
cluster: {validators: 3, disk: {sync: 2ms, mib_per_s: 11}}
interface: grpc
readers: 1
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, batch: 64}
phases:
  - {name: fill, for: 50s, rate: 100000}
  - {name: normal, for: 330s, rate: 25000}
faults:
  - {at: 0s, do: disk, nodes: [all], mib_per_s: 200, for: 52s}
  - {at: 55s, do: wipe, nodes: [follower], for: 1s}
