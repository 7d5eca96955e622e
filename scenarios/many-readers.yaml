# The same load, while 20 readers replay the log and 200 have stalled.
name: many-readers
seed: 112
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
replay_readers: 20
stalled_readers: 200
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: fill, for: 15s, rate: 40000}
  - {name: pause, for: 2s, rate: 25000}
  - {name: normal, for: 15s, rate: 25000}
