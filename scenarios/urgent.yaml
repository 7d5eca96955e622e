# Five gateways of instant payments need two thirds of the disk, beside 4,000 that flood it with payroll files.
# Their weight puts them first. They begin before the flood, pause, and begin again in the middle of it.
name: urgent
cluster: {validators: 9, disk: {sync: 2ms, mib_per_s: 11}}
interface: grpc
gateways:
  - {name: instant, count: 5, zipf: 0.7, weight: 1000000, batch: 10, retry: none, share: 1}
  - {name: payroll, count: 4000, zipf: 0.5, batch: 100, retry: none, share: 0}
phases:
  - {name: normal, for: 5s, rate: 30000}
  - {name: flood, for: 15s, rate: 150000, shares: {instant: 1, payroll: 4}}
  - {name: pause, for: 5s, rate: 120000, shares: {instant: 0, payroll: 4}}
  - {name: again, for: 10s, rate: 150000, shares: {instant: 1, payroll: 4}}
