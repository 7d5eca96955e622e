# A rush of about a million a second, in which every institution follows its own records at a replica.
# The yardstick is the same file with own_tails: 0. It needs 32 cores and `ulimit -n 20000`.
name: own-tails
seed: 131
cluster:
  validators: 3
  replicas: 2
  disk: {sync: 2ms, mib_per_s: 100}
interface: grpc
gateways:
  - {name: wallets, count: 2, share: 95, zipf: 0.4, outboxes: 24, ordered: true, payload: json, batch: 1000}
  - {name: institutions, count: 14000, share: 5, zipf: 0.9, payload: json, batch: 10, own_tails: 14000}
phases:
  - {name: normal, for: 2s, rate: 90000}
  - {name: onset, for: 3s, rate: 2000000}
  - {name: rush, for: 12s, rate: 2000000}
