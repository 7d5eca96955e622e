# Ten thousand banks with a deadline each offer about seven times their share. Compare
# verdict_p999_ms with the deadline, and the goodput with that of a run without it.
name: instant-rush
seed: 1
cluster: {validators: 5, signatures: ed25519, disk: {sync: 2ms, mib_per_s: 11}}
interface: grpc
gateways:
  - {name: banks, count: 10000, zipf: 0, payload_bytes: [128, 192], batch: 10, ids: derived, retry: hint, deadline: 10s}
phases:
  - {name: normal, for: 3s, rate: 20000}
  - {name: onset, for: 12s, rate: 350000}
  - {name: rush, for: 20s, rate: 350000}
