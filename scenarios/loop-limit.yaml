# Offers three validators more than their write path can take. Run it on 32 cores, with --dir /dev/shm.
# A real retention outlasts a rush, so no IDs are sealed during one. Test disks are smaller, and remember_ids: 0 stands in for that.
name: loop-limit
cluster: {validators: 3, signatures: synthetic, retain_mib: 3072, remember_ids: 0}
interface: grpc
gateways:
  - {name: shops, count: 35000, zipf: 0.9, payload_bytes: [128, 192], batch: 500, retry: none}
phases:
  - {name: warm, for: 3s, rate: 200000}
  - {name: rush, for: 30s, rate: 2250000}
