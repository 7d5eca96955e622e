# Far under capacity, one follower of nine is paused, behind HAProxy.
name: one-paused-haproxy
seed: 33
cluster: {validators: 9, disk: {sync: 2ms, mib_per_s: 11}}
proxies: 1
proxy: haproxy
gateways:
  - {name: big, count: 2, share: 1}
  - {name: small, count: 500, share: 1}
phases:
  - {name: healthy, for: 6s, rate: 1000}
  - {name: paused, for: 20s, rate: 1000}
faults:
  - {at: 6s, do: pause, nodes: [follower]}
