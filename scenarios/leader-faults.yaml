# In a rush, the leader is paused, then cut off, then its disk hangs.
name: leader-faults
seed: 31
cluster: {validators: 9, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, payload_bytes: [128, 192], retry: hint, read_back: 0.001}
phases:
  - {name: normal, for: 3s, rate: 25000}
  - {name: rush, for: 26s, rate: 90000}
faults:
  - {at: 7s, do: pause, nodes: [leader], for: 2s}
  - {at: 15s, do: isolate, nodes: [leader], for: 2s}
  - {at: 23s, do: disk, nodes: [leader], sync: 100s, mib_per_s: 1, for: 3s}
