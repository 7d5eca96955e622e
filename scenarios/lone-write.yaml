# Writes so far apart that each finds the cluster idle.
name: lone-write
gateways:
  - {name: shops, count: 3, retry: none}
phases:
  - {name: idle, for: 14s, rate: 15}
