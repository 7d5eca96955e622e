# Normal load on a log with some history: the yardstick for many-readers.
name: few-readers
seed: 111
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: fill, for: 15s, rate: 40000}
  - {name: pause, for: 2s, rate: 25000}
  - {name: normal, for: 15s, rate: 25000}
