# The whole month-end: forty minutes of rush, with retention on.
name: month-end-full
seed: 1
cluster: {validators: 9, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 11}, retain_mib: 1024}
proxies: 4
interface: http
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, payload_bytes: [128, 192], retry: hint, read_back: 0.001, resend: {fraction: 0.002, after: 20s}}
phases:
  - {name: normal, for: 15s, rate: 25000}
  - {name: rush, for: 40m, rate: 90000}
  - {name: after, for: 5m, rate: 25000}
