# Batched writes at a rate that nine separate 8-core machines keep up with, and their checkers too.
# Run it with --profile and --part, on a lab cluster with retention: see docs/performance.md.
name: steady
interface: grpc
gateways:
  - {name: shops, count: 1000, payload_bytes: [128, 192], batch: 500, retry: none}
phases:
  - {name: warm, for: 3s, rate: 400000}
  - {name: steady, for: 20s, rate: 610000}
