# The rush with the disk model off. Slow the disk from outside, with --dir or --binary.
name: bare-disk
seed: 109
cluster: {validators: 9}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 15s, rate: 90000}
