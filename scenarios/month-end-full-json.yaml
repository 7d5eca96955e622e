# The whole month-end with JSON transfers: forty minutes of rush, and then until the outboxes are empty.
name: month-end-full-json
seed: 1
cluster: {validators: 9, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 11}, retain_mib: 1024}
proxies: 4
interface: http
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, payload: json, retry: hint, read_back: 0.001, resend: {fraction: 0.002, after: 20s}}
phases:
  - {name: normal, for: 15s, rate: 25000}
  - {name: rush, for: 40m, rate: 90000}
  - {name: after, for: 60m, rate: 25000, until_settled: true}
