# Validators short of CPU, in a flood of ten times the highest load before it. Give each one core: see docs/overload.md.
name: one-core
seed: 41
cluster: {validators: 3, signatures: ed25519}
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: light, for: 2s, rate: 10000}
  - {name: busy, for: 3s, rate: 24000}
  - {name: full, for: 3s, rate: 30000}
  - {name: over, for: 3s, rate: 36000}
  - {name: onset, for: 10s, rate: 360000}
  - {name: tenfold, for: 20s, rate: 360000}
