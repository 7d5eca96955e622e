# Month-end on a model of a virtual machine's disk that is capped at 11 MiB/s, where each sync also writes a journal.
name: capped-disk
seed: 38
cluster: {validators: 9, disk: {sync: 1500us, cap_mib_per_s: 11, sync_bytes: 45000}}
interface: grpc
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, read_back: 0.001}
phases:
  - {name: start, for: 3s, rate: 25000}
  - {name: normal, for: 7s, rate: 25000}
  - {name: onset, for: 4s, rate: 90000}
  - {name: rush, for: 30s, rate: 90000}
