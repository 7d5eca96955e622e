# An independent test of the new write path and its readers

This covers the work from `cc64514f` to `2db0e4f0`. The tester is a model that wrote none of it. It read the code behind each promise, and then checked recorded histories of real processes. **Reading found three bugs, and random faults found none.**

| Bug | Fix and test |
| --- | --- |
| Packing could end while an ordered retry was being checked. Its writes then went into two Forwards, and some joined another request's chain. | `6c0a571e` |
| After a restore, a list of the archive that had been cached in the old epoch served undone records. | `f6289b2f` |
| An unproved follower never caught up if the leader's trim point lay among its uncommitted entries. | `c66755ea` |

## The runs

**Nine histories** of three to nine voters, with regions set, took about 15 minutes and committed 659,000 records. Clients wrote over HTTP, gRPC and answers in parts, a third of the time through two edges. Validators were killed, paused, cut off, wiped and powered off. Some runs added old, full and hung disks, wrong clocks and changes of members. Edges were killed and paused, and in the last four runs cut off. One run had the race detector.

Two cores cannot reach the rates that turn on packing, parallel checks, key tables and striped tails, so these builds had lower thresholds. The checker caught all 23 faults that were planted in one history. In the first four runs it broke rules of its own that predate the archive, edges and `undated`. Those were updated, and the last five broke none.

**The unchanged program** ran `weir bench` with six validators in three regions, edges, and gRPC batches of 1,000. Its eight faults included a region's power cut, pause and isolation. It also passed two new seeds of the quick black-box check with edges, and 1,100 new seeds of `TestSeeds`, from 7710000.

| Promise | Evidence | Result |
| --- | --- | --- |
| An acknowledged write survives a minority's failure, a region's, and a power cut to all. | The histories, and the bench's 599,617 writes | Held |
| Readers see one order with no gaps, and their own writes. | Each read, tail and lookup, against the final log | Held |
| A refused attempt never commits, and an ID commits once, also in parts and through an edge. | Each attempt's answer, against the final log | Held |
| A refusal has a hint. The backlog is bounded, and drains. | The histories and the black-box check | Held |
| Ordered writes commit in order. | Reading, and the histories | The first bug |
| A follower takes from others only what Raft allows, and catches up. | Reading, and the simulation | Safe, but the third bug |
| A striped tail skips and repeats nothing, also through an edge and out of the archive. | Two tails in each of six runs, of 407,000 records in all | Held |
| The archive serves no undone record. | Reading | The second bug |
| A consumer that stores its cursor applies each record once, and others at least once. | Two workers for each shard, in those six runs | Held |
| A Kafka group misses nothing. | Two members of kcat, in those six runs | See below |
| A backup holds the log. | The final log of each history was read from a backup that ran throughout. | Held |
| Each verdict on a signature is that of `crypto/ed25519`. | Reading, and 162,000 new cases from the package's generator, on four goroutines with AVX-512. Two thirds used tables. | Held |

**Kafka.** While kcat was stopped with SIGTERM, two runs lacked 7 and 1 records. With SIGKILL alone, four runs lacked none of 258,000. The fault is kcat's: once a signal has come, it drops the record that its last poll returned, and commits it on closing. A later run logged what `rd_kafka_consumer_poll` returned. It lacked 7 of 43,271 records, and each had been the last that a stopping kcat was given.

**Time.** In the bench, commits twice stopped for nearly 3 s when a region was lost, and otherwise for at most 0.8 s, apart from the power cut to all. That recurs when a region is lost while another is still catching up, since only two of six voters are then current. A later run had a gap of 3.3 s in that case, and of 0.69 and 0.59 s with all voters current. The first run's record was not kept.

## The tests that had changed

| Commits | Verdict |
| --- | --- |
| `434f710e`, `fc22ff22`, `eb2c37d5`, `dae8463a`, `f724105f`, `45633d73`, `cf85b74e`, `49753000`, `3a10f111` | As strict as before. `186dea00` changed no test. |
| `bf6e70c9`, `050178fe`, `28b56cb6` | Stricter |
| `e32a1c1d` | It leaves out only a rollback that the guarantees exclude. |
| `cf67a949` | One part alone checks less, but the merged parts compare sums of the bytes. The last rereading is now a sample. |
| `ed427c59` | A client that chose at random passed 92% of the time, up from 22%. Since `0d208fe9` it is about 10%. These odds are calculated. |
| `be61d298`, `65d10a54` | They dropped the tests of an old term's entries and of balances that wrap. `0d208fe9` restores both. |
| `65d10a54` | The settlement example was killed once instead of ten times. `6194a3be` adds twelve kills. |
| `f6c5e7d3` | Weaker, since the backup's format is. Damage is named by object instead of by entry, and salvage past damaged IDs needs `--accept-doubles`. |
| `792c03bd`, `18fe15b9` | They ask less, since the design has changed. A forger is refused only in a flood, and single writes that wait for their checks can now have batches refused. |
| `ecf1130f` | A test of 21 connections replaced a flood of 5,000 a second against the probes. `TestProbesAreAnsweredInAFloodPastTheConnectionLimit` restores the flood. It loses 47 of 90 probes if silent connections do not make way. |
| `e4f36725` | It widened the filters' bound for all IDs. Those in order are again held to 64 MiB. Others need sharper filters, and are held to 384 MiB if random, 416 if mixed, and 1,536 while an outbox lags. |
| `1f03ffd0` | A search by time with no index is held to 1.1 times the log. The old 0.1 needed bisection, which miscounted undated records. |
| `18fe15b9` | It also dropped three cases, which are restored: a nearly full queue, a caller that has a turn, and more callers than one pass holds. |

## Other finds

- **Restore seed 534001** lacks an object at `3404e5c5`, and passes there with `099e63b0` alone applied.
- **`out_of_order` in place of `no_space`** is what `a106e88a` mended. Before it, quick seed 7 gets that answer from a validator out of service. Since then, all 15,753 checks of a full majority's answers held.
- **The settlement test's one timeout** is unexplained. It did not recur in 200 runs, ten at a time on four busy cores.

**Not tried:** separate machines, real power cuts, the peak's rates, S3, TLS, and an upgrade. No history had a restore or a new epoch, the TypeScript client, or a Kafka client other than kcat.
