# Month-end with ISO 20022 messages of about 1,000 bytes, at lower rates since they are so much larger.
name: month-end-iso20022
seed: 1
cluster: {validators: 9, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
interface: http
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, payload: iso20022, batch: 1, ids: ordered, timeout: 1s, retry: hint, read_back: 0.001, resend: {fraction: 0.002, after: 20s}}
phases:
  - {name: normal, for: 15s, rate: 8000}
  - {name: rush, for: 60s, rate: 60000}
  - {name: after, for: 240s, rate: 8000, until_settled: true}
