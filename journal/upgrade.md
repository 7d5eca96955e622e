# The upgrades from 0.1.0 and 0.4.0

All but the last section used the real 0.1.0, built from commit `f0506b4`.

## Under overload, on disks limited in bytes

`go test -tags extras ./test/operations -run Upgrade` overloads a cluster by slowing its syncs. It cannot use the lab's limit on bytes, whose model of the page cache takes all that 0.1.0 wrote for cold.
So the upgrade was also run by hand on separate machines, with each validator's disk capped at 5 MiB/s from outside its virtual machine.

Nine validators had two cores each. 0.1.0 founded the log, took 300,000 writes, made a backup and trimmed about 290,000 of them. Its own `weir bench` then offered 40,000 writes a second from 5,000 gateways over gRPC, with TLS and synthetic signatures.
Each validator was moved as [the runbook](../docs/runbook.md#an-upgrade) says. `weir backup` ran every 10 seconds throughout, first the old program and then the new, into the same folder. Each column is one run.

| | Restarted at once, to `5cbf444` | Page cache emptied, to `7827976` |
| --- | --- | --- |
| Each validator was down for | 0.2 to 0.3 s | 3 to 4 s |
| Moved under overload | all nine, in 18 s | five, in 240 s |
| Longest gap between acknowledgements | 181 ms | 159 ms |
| Acknowledged writes checked, and lost or doubled | 5,920,944, and none | 4,103,741, and none |
| Goodput a second before, and from the first restart on | 11,683 and 16,577 | 11,013 and 15,321 |
| Runs of `weir backup`, and failures | 48, and none | 30, and none |
| Validators whose records `weir verify --cluster` found equal | all nine | eight; the ninth was restarting |

In both runs `weir verify` passed the backup, and all 300,000 of the first writes were still answered as duplicates.
The first run's backup was restored into a new cluster of three, whose 4,498,817 retained records had the same SHA-256 as the original's. It too knew the trimmed IDs.

In the second run, each validator took 21 to 65 s to become current again, since its disk had little more speed than the log needed. The load ended before the last four were moved.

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

## From 0.4.0 to 0.5.0

Five validators of `c25eb83` moved to `092da32b` one at a time, as processes that shared three cores. They had trimmed history, a backup, and two outboxes with about 1,200 transfers waiting in each. Syncs of 20 ms and a bound of 200 kept them overloaded.

| Test in `test/operations` | Longest gap | Lost or doubled |
| --- | --- | --- |
| `TestAnUpgradeFromTheLastReleaseLosesNothing` | 235 ms | None |
| `TestTheChangelogsStepsUpgradeAnOverloadedCluster`, two runs | 272 and 683 ms | None |

The second test runs the changelog's commands, waits only for `weir validator wait`, and lets the level rise by itself. No step needed a correction. Its first run stopped at the final restore, to which the test gave two flags that exclude each other.

These runs left out rclone, the service file, the proxies, the alerts, `trust_own_disk`, the changes to clients' code, high rates and distance.

The samples `went-back` and `stopped-shard` were added for two stored fields that had none.

### A follower that waited for a relay

`TestTwoReleasesOutlastFaultsTogether` failed once: an upgraded validator was not current after a minute. We first suspected its large syncs, but absences and pauses of up to 2 s never repeated that. Moving the leader to and fro between the releases did, in ten clusters at once.

A busy leader of 0.4.0 sends entries through relays. A validator that is taking a new Raft ID misses some, and the leader does not always answer a request for them. It then relies on the follower to reject an append. The new follower held every append back, so it waited 11 to 14 s for the leader's window to fill, and then had all that to catch up in a rush.

| Change | Moves | Those over 30 s | Longest wait for an entry | Longest move |
| --- | --- | --- | --- | --- |
| None | 198 | 10 | 14 s | 46 s |
| Reject after an election timeout, and ask for each entry apart | 296 | 0 | 0.44 s | 9.6 s |
| Only reject, which we kept | 329 | 0 | 0.51 s | 9.8 s |

The test is unchanged.
