# One reader goes through the whole log, over and over. Run it with --profile, on a cluster that holds a few million records.
name: replay
interface: grpc
replay_readers: 1
gateways:
  - {name: trickle, count: 3, retry: none}
phases:
  - {name: idle, for: 8s, rate: 15}
