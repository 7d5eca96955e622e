# Month-end through four edges, with TLS on both of their sides.
name: month-end-edges
seed: 1
cluster: {validators: 9, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 11}, tls: true}
proxies: 4
proxy: edge
interface: http
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, payload_bytes: [128, 192], batch: 1, ids: ordered, timeout: 1s, retry: hint, read_back: 0.001, resend: {fraction: 0.002, after: 20s}}
phases:
  - {name: normal, for: 15s, rate: 25000}
  - {name: rush, for: 60s, rate: 90000}
  - {name: after, for: 240s, rate: 25000, until_settled: true}
