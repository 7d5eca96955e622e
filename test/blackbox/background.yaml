# Month-end's load, for weir bench to offer beside the recorder. The second group's resends come from behind the horizon.
name: background
seed: 8001
cluster: {validators: 9, signatures: ed25519, disk: {sync: 2ms, mib_per_s: 11}, retain_mib: 256}
readers: 1
gateways:
  - {name: background, count: 35000, zipf: 0.9, share: 89, read_back: 0.001, resend: {fraction: 0.002, after: 20s}}
  - {name: background-late, count: 300, share: 1, resend: {fraction: 0.1, after: 60s}}
phases:
  - {name: normal, for: 10s, rate: 25000}
  - {name: rush, for: 420s, rate: 90000}
