# All nine validators lose power in a rush, and start again with cold page caches.
name: power-cut
seed: 142
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, resend: {fraction: 0.004, after: 15s}}
phases:
  - {name: normal, for: 4s, rate: 25000}
  - {name: rush, for: 31s, rate: 90000}
  - {name: outage, for: 2s, rate: 90000}
  - {name: restart, for: 10s, rate: 90000}
  - {name: resumed, for: 15s, rate: 90000}
faults:
  - {at: 35s, do: power_loss, nodes: [all], for: 2s}
