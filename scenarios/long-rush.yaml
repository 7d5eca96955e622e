# Five minutes of rush, so that the ID index reaches the disk several times.
name: long-rush
seed: 101
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: normal, for: 5s, rate: 25000}
  - {name: rush, for: 5m, rate: 90000}
