# Small, usual and large records share the rush.
name: mixed-sizes
seed: 115
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: small, count: 10000, zipf: 0.9, payload_bytes: [0, 32], share: 30}
  - {name: usual, count: 25000, zipf: 0.9, share: 66}
  - {name: large, count: 200, zipf: 0.9, payload_bytes: [1024, 8192], share: 4}
phases:
  - {name: normal, for: 4s, rate: 12000}
  - {name: onset, for: 4s, rate: 45000}
  - {name: rush, for: 15s, rate: 45000}
