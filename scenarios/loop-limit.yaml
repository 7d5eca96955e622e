# Finds the limit of the leader's loop on one machine of 16 cores or more. Run it with --max-procs 5, and --dir on a fast disk.
# A real retention outlasts a rush, so no IDs are sealed during one. Test disks are smaller, and remember_ids: 0 stands in for that.
name: loop-limit
cluster: {validators: 3, signatures: synthetic, retain_mib: 1024, remember_ids: 0}
interface: grpc
gateways:
  - {name: shops, count: 35000, zipf: 0.9, payload_bytes: [128, 192], batch: 500, retry: none}
phases:
  - {name: warm, for: 3s, rate: 400000}
  - {name: at-550, for: 4s, rate: 550000}
  - {name: at-700, for: 4s, rate: 700000}
  - {name: at-850, for: 4s, rate: 850000}
  - {name: rush, for: 5s, rate: 1600000}
