# Ten thousand forgers share the merchants' gRPC streams, and send 160,000 wrong Ed25519 signatures a second.
name: forgers
seed: 108
cluster: {signatures: ed25519, disk: {sync: 2ms, mib_per_s: 11}}
interface: grpc
readers: 1
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, batch: 32}
  - {name: forgers, count: 10000, batch: 32, retry: none, share: 0, bad_signatures: 1}
phases:
  - {name: normal, for: 3s, rate: 25000}
  - {name: onset, for: 4s, rate: 250000, shares: {merchants: 90, forgers: 160}}
  - {name: rush, for: 12s, rate: 250000, shares: {merchants: 90, forgers: 160}}
