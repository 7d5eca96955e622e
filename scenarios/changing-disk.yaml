# Every disk drops to a quarter of its speed in the rush, recovers, and then gains a half.
name: changing-disk
seed: 123
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 4s, rate: 90000}
  - {name: quarter, for: 8s, rate: 90000}
  - {name: recovered, for: 8s, rate: 90000}
  - {name: faster, for: 6s, rate: 90000}
faults:
  - {at: 12s, do: disk, nodes: [all], mib_per_s: 2.75, for: 8s}
  - {at: 28100ms, do: disk, nodes: [all], mib_per_s: 16.5}
