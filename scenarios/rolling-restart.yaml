# All nine validators of a small peak are restarted in turn, in a rush. The first of them leads.
name: rolling-restart
cluster:
  validators: 9
  disk: {sync: 2ms, mib_per_s: 12}
  retain_mib: 256
  remember_ids: 0
  regions: {home: 3, near: 3, far: 3}
  region_round_trips: {home-near: 10ms, home-far: 30ms, near-far: 30ms}
interface: grpc
readers: 3
gateways:
  - {name: wallets, count: 2, share: 85, zipf: 0.4, outboxes: 12, ordered: true, payload: json, batch: 200}
  - {name: institutions, count: 3000, share: 15, zipf: 0.9, payload: json, batch: 10}
phases:
  - {name: onset, for: 4s, rate: 235000}
  - {name: whole, for: 6s, rate: 235000}
  - {name: restarting, for: 30s, rate: 235000}
faults:
  - {at: 10s, do: restart_in_turn, nodes: [all]}
