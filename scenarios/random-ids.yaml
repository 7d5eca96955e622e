# The rush with random IDs, long enough for the ID index to reach the disk.
name: random-ids
seed: 116
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, ids: random, resend: {fraction: 0.002, after: 20s}}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 50s, rate: 90000}
