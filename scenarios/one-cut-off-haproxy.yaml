# Far under capacity, one follower of nine is cut off from its peers, behind HAProxy.
name: one-cut-off-haproxy
seed: 33
cluster: {validators: 9, disk: {sync: 2ms, mib_per_s: 11}}
proxies: 1
proxy: haproxy
gateways:
  - {name: big, count: 2, share: 1}
  - {name: small, count: 500, share: 1}
phases:
  - {name: healthy, for: 6s, rate: 1000}
  - {name: cut, for: 20s, rate: 1000}
faults:
  - {at: 6s, do: isolate, nodes: [follower]}
