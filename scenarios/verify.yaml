# Forgers add 160,000 wrong Ed25519 signatures a second to a rush.
name: verify
seed: 108
cluster: {signatures: ed25519, disk: {sync: 2ms, mib_per_s: 11}}
readers: 1
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
  - {name: forgers, count: 50, batch: 32, retry: none, share: 0, bad_signatures: 1}
phases:
  - {name: normal, for: 3s, rate: 25000}
  - {name: onset, for: 4s, rate: 250000, shares: {merchants: 90, forgers: 160}}
  - {name: rush, for: 12s, rate: 250000, shares: {merchants: 90, forgers: 160}}
