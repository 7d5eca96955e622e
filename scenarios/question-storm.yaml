# A rush of random IDs. Once the log has outgrown the page cache, resends, lookups and replays all want the disk.
# The yardstick is the phase before that.
name: question-storm
seed: 152
cluster: {validators: 3, disk: {sync: 2ms, mib_per_s: 80}}
interface: grpc
replay_readers: 3
gateways:
  - {name: banks, count: 700, zipf: 0.9, ids: random, payload_bytes: [600, 900], batch: 100, retry: none, resend: {fraction: 0.1, after: 16s}, lookups_per_s: 3000}
phases:
  - {name: warm, for: 14s, rate: 200000}
  - {name: cold, for: 20s, rate: 200000}
