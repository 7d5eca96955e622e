# All nine restart in turn during the rush.
name: rolling-restart
seed: 104
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9}
phases:
  - {name: normal, for: 3s, rate: 25000}
  - {name: rush, for: 90s, rate: 90000}
faults:
  - {at: 8s, do: restart, nodes: [1]}
  - {at: 15s, do: restart, nodes: [2]}
  - {at: 22s, do: restart, nodes: [3]}
  - {at: 29s, do: restart, nodes: [4]}
  - {at: 36s, do: restart, nodes: [5]}
  - {at: 43s, do: restart, nodes: [6]}
  - {at: 50s, do: restart, nodes: [7]}
  - {at: 57s, do: restart, nodes: [8]}
  - {at: 64s, do: restart, nodes: [9]}
