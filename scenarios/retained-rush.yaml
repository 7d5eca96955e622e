# Month-end with a retention that is longer than the rush, and full before the rush starts.
# Faster disks fill it. Without retain_mib, the rush should have the same goodput.
name: retained-rush
seed: 1
cluster: {validators: 9, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 11}, retain_mib: 512}
proxies: 4
interface: http
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, payload_bytes: [128, 192], retry: hint, read_back: 0.001, resend: {fraction: 0.002, after: 20s}}
phases:
  - {name: fill, for: 32s, rate: 75000}
  - {name: normal, for: 20s, rate: 25000}
  - {name: rush, for: 30s, rate: 90000}
faults:
  - {at: 0s, do: disk, nodes: [all], mib_per_s: 110, for: 33s}
