# A rush that flips every 10 s between records that compress and records that do not.
# Gateways drop what is refused, since their outboxes would carry one kind into the other's turn.
name: changing-payloads
seed: 37
cluster: {validators: 9, disk: {sync: 2ms, mib_per_s: 11}}
interface: grpc
readers: 2
gateways:
  - {name: json, count: 17500, zipf: 0.9, payload: json, retry: none, read_back: 0.001}
  - {name: random, count: 17500, zipf: 0.9, retry: none, read_back: 0.001}
phases:
  - {name: normal, for: 5s, rate: 25000}
  - {name: json-1, for: 10s, rate: 100000, shares: {random: 0}}
  - {name: random-1, for: 10s, rate: 100000, shares: {json: 0}}
  - {name: json-2, for: 10s, rate: 100000, shares: {random: 0}}
  - {name: random-2, for: 10s, rate: 100000, shares: {json: 0}}
  - {name: json-3, for: 10s, rate: 100000, shares: {random: 0}}
  - {name: random-3, for: 10s, rate: 100000, shares: {json: 0}}
