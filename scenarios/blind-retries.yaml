# Gateways ignore hints and retry twice, 10 ms apart.
name: blind-retries
seed: 125
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, retry: {after: 10ms, times: 2}}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: onset, for: 4s, rate: 65000}
  - {name: rush, for: 15s, rate: 65000}
  - {name: after, for: 5s, rate: 25000}
