# The bytes of the whole peak in few records, so that one machine can show whether the archive and the trims keep up.
name: archive-fast-log
cluster: {validators: 3, signatures: synthetic, disk: {sync: 2ms, mib_per_s: 125}, retain_mib: 1024, remember_ids: 0, archive: folder}
interface: grpc
readers: 1
gateways:
  - {name: wallets, count: 50, payload_bytes: [4000, 4000], batch: 20, retry: none}
phases:
  - {name: rush, for: 25s, rate: 45000}
