# Validators short of CPU, at up to ten times the load that they can take. Give each one core: see docs/overload.md.
name: one-core
seed: 41
cluster: {validators: 3}
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: light, for: 3s, rate: 20000}
  - {name: busy, for: 4s, rate: 30000}
  - {name: full, for: 4s, rate: 35000}
  - {name: over, for: 4s, rate: 45000}
  - {name: onset, for: 10s, rate: 350000}
  - {name: tenfold, for: 15s, rate: 350000}
