# loop-limit.yaml with a million gateways, whose state does not fit in the processor's cache.
# A real retention outlasts a rush, so no IDs are sealed during one. Test disks are smaller, and remember_ids: 0 stands in for that.
name: many-gateways
cluster: {validators: 3, signatures: synthetic, retain_mib: 1024, remember_ids: 0}
interface: grpc
gateways:
  - {name: shops, count: 1000000, zipf: 0.9, payload_bytes: [128, 192], batch: 500, retry: none}
phases:
  - {name: warm, for: 3s, rate: 200000}
  - {name: at-300, for: 4s, rate: 300000}
  - {name: at-400, for: 4s, rate: 400000}
  - {name: at-550, for: 4s, rate: 550000}
  - {name: rush, for: 5s, rate: 1000000}
