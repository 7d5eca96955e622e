# What `weir bench` runs when it is given no file: month-end in about a minute.
name: short-month-end
cluster: {validators: 9, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, retry: hint, read_back: 0.001, resend: {fraction: 0.002, after: 10s}}
phases:
  - {name: normal, for: 8s, rate: 25000}
  - {name: rush, for: 15s, rate: 90000}
  - {name: after, for: 90s, rate: 25000, until_settled: true}
