# Half the load comes at the top of each second.
name: bursts
seed: 124
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: steady, count: 17500, zipf: 0.9}
  - {name: timed, count: 17500, zipf: 0.9, arrivals: {every: 1s}}
phases:
  - {name: normal, for: 10s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 10s, rate: 90000}
