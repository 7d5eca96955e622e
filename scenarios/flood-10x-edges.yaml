# Through edges: a rush, then ten times capacity from gateways that ignore hints, and then as much in forgeries.
name: flood-10x-edges
seed: 1
cluster: {validators: 9, signatures: ed25519, disk: {sync: 2ms, mib_per_s: 2.75}, tls: true}
proxies: 4
proxy: edge
interface: http
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, payload_bytes: [128, 192], batch: 1, timeout: 1s, retry: none}
  - {name: forgers, count: 1000, share: 0, batch: 1, timeout: 1s, retry: none, bad_signatures: 1}
phases:
  - {name: normal, for: 3s, rate: 6000}
  - {name: rush, for: 10s, rate: 25000}
  - {name: flood, for: 10s, rate: 115000}
  - {name: forgeries, for: 10s, rate: 140000, shares: {merchants: 25, forgers: 115}}
