# A thousand tails follow a thousand writes a second.
name: many-tails
seed: 113
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
readers: 1000
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: normal, for: 15s, rate: 1000}
