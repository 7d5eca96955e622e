# The upgrade from 0.1.0

Everything here used the real 0.1.0, built from commit `f0506b4`.

## Under overload, on disks limited in bytes

`go test -tags extras ./test/operations -run Upgrade` overloads a cluster by slowing its syncs. It cannot use the lab's limit on bytes, whose model of the page cache takes all that 0.1.0 wrote for cold.
So the upgrade was also run by hand on separate machines, with each validator's disk capped at 5 MiB/s from outside its virtual machine.

0.1.0 founded the log, took 300,000 writes, made a backup and trimmed 289,881 of them. Its own `weir bench` then offered 40,000 writes a second from 5,000 gateways over gRPC, with TLS and synthetic signatures.
Each validator was moved as [the runbook](../docs/runbook.md#an-upgrade) says. `weir backup` ran every 10 seconds throughout, first the old program and then the new, into the same folder.

| | Commit `5cbf444`, one run |
| --- | --- |
| Validators, of two cores each | 9 |
| Each was down for | 0.2 to 0.3 s |
| The whole upgrade took | 18 s |
| Longest gap between acknowledgements | 181 ms |
| Acknowledged writes checked, and lost or doubled | 5,920,944, and none |
| Goodput before, and from the first restart on | 11,683 and 16,577 a second |
| Runs of `weir backup`, and failures | 48, and none |

Afterwards `weir verify` passed the backup and the cluster. The backup was restored into a new cluster of three, whose 4,498,817 retained records had the same SHA-256 as the original's.
All 300,000 of the first writes were still answered as duplicates, before the restore and after it.

## Programs written for 0.1.0

| What was run | Against | Result |
| --- | --- | --- |
| 0.1.0's tests of its examples, proxies, layouts, access rules and `weir dev`, and both clients' conformance tests | the new program | All passed. |
| 0.1.0's manual, command by command | the new program | The only difference is the `time` in each record. |
| 0.1.0's tests of its commands, operations and formats | the new program | Each failure is a listed change, or a test that reads the stored format itself. |
| 0.1.0's examples and conformance tests | the new Go and TypeScript clients | All compiled and passed. |
| `apidiff` of the public Go packages | | Two fields became pointers, `Info` cannot be compared, and two interfaces gained methods. |
| All 277 flags, the keys of the status, the metrics, and 39 scenarios | the new program | All are kept, except the `process_network_*` metrics. |
| A folder from the old `weir dev`, and a layout from the old `weir init` | the new program | Both run. |

Each break has its step in [the changelog](../CHANGELOG.md).
