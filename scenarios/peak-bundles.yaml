# The peak of peak-json.yaml at twice the rate, with wallets that sign bundles. On one 32-core machine, run it with --scale 0.25.
name: peak-bundles
cluster:
  validators: 9
  signatures: ed25519
  tls: true
  disk: {sync: 2ms, mib_per_s: 125}
  retain_mib: 3072
  remember_ids: 0
  regions: {home: 3, near: 3, far: 3}
  region_round_trips: {home-near: 10ms, home-far: 30ms, near-far: 30ms}
edges: 3
interface: grpc
readers: 3
gateways:
  - {name: wallets, count: 2, share: 92.5, zipf: 0.4, outboxes: 24, ordered: true, bundles: true, ids: derived, payload: json, batch: 1000, resend: {fraction: 0.001, after: 5s}}
  - {name: institutions, count: 14000, share: 5, zipf: 0.9, payload: json, batch: 10, read_back: 0.001}
  - {name: merchants, count: 1000000, share: 2.5, zipf: 0.6, payload: json, batch: 1, through: edges}
phases:
  - {name: normal, for: 10s, rate: 90000}
  - {name: onset, for: 2s, rate: 4500000}
  - {name: rush, for: 30s, rate: 4500000}
  - {name: after, for: 10s, rate: 90000}
