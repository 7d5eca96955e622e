# The disks and the mix of peak-bundles.yaml on three validators, which seal every ID for a short retention.
# Take retain_mib out to see what that costs.
name: sealing-bundles
cluster:
  validators: 3
  signatures: synthetic
  disk: {sync: 2ms, mib_per_s: 125}
  regions: {home: 3}
  retain_mib: 512
interface: grpc
readers: 1
gateways:
  - {name: wallets, count: 2, share: 89, zipf: 0.4, outboxes: 24, ordered: true, bundles: true, ids: derived, payload: json, batch: 1000, resend: {fraction: 0.001, after: 5s}}
  - {name: institutions, count: 14000, share: 7.5, zipf: 0.9, payload: json, batch: 100}
  - {name: merchants, count: 100000, share: 3.5, zipf: 0.6, payload: json, batch: 10}
phases:
  - {name: onset, for: 6s, rate: 3000000}
  - {name: rush, for: 14s, rate: 3000000}
