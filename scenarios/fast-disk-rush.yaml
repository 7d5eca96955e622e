# The peak's rates on one machine of about 24 cores, with a modelled disk as the limit. Run it with --max-procs 6.
# A real retention outlasts a rush, so no IDs are sealed during one. Test disks are smaller, and remember_ids: 0 stands in for that.
name: fast-disk-rush
cluster: {validators: 3, signatures: synthetic, retain_mib: 1024, remember_ids: 0, disk: {sync: 1ms, mib_per_s: 350}}
interface: grpc
gateways:
  - {name: shops, count: 35000, zipf: 0.9, payload_bytes: [128, 192], batch: 500, retry: none}
phases:
  - {name: warm, for: 3s, rate: 400000}
  - {name: normal, for: 3s, rate: 900000}
  - {name: rush, for: 10s, rate: 2250000}
