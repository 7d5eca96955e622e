# The promises of 0.5.0, checked against what clients saw

Twice, a model that had not written the code listed the promises of the requirements and the manual, and checked recorded histories against them. The checks found three bugs, each by reading first: a consumer that skipped records, a trim that lost them, and an import that falsely succeeded. All three are fixed in `5095b842`, where no checked history lost a write or gave a wrong answer.

## The promises at `5095b842`

Six histories ended with 339,327 records, and had 1,185,913 refusals for overload. They ran as real processes on seven shared cores, with modelled disks, three regions, and an encrypted archive in SeaweedFS. One had nine voters, and the rest three. Two used a build with objects of 128 KiB and short lists.

| Part | Count | Faults |
| --- | --- | --- |
| Validators, a region at a time | 60 | Kills, pauses, cuts, wipes, slow and full disks, handovers, and staged power cuts, also to all |
| Edges and outboxes | 111 | Kills and pauses. One outbox of a pair lost its folder at each kill. |
| The bucket | 53 | Drawn from hangs, errors, resets, dropped uploads, hidden objects, and cut or flipped bytes. Objects of untrimmed records were also deleted, 8 times. |
| Epochs | 7 | Restores from backups and the archive. Four replaced another restore. |

| Promise | Evidence | Result |
| --- | --- | --- |
| An acknowledged write stays at its position, unless an epoch undid it. | 371,166 acknowledgements | Held |
| All readers see one order, with no gap. | 3,719,145 comparisons, and each whole log | Held |
| Order follows real time, and reads and lookups are linearizable. | 351,030 writes, 8,288 pages and 11,913 lookups | Held |
| No ID commits twice, and each record was sent. | 391,655 records, with those undone | Held |
| A refused write never commits, and a refusal has a hint. | 316,757 writes and 1,464,193 refusals | Held |
| `conflict` is true, and `too_old` is final. | 8,524 and 20,930 answers | Held |
| Each validator's backlog keeps to the bound, and drains within 60 s. | 9,064 statuses, and each history's end | Held |
| A write commits only in the epoch that it names. | 390,514 answers | Held |
| A restore keeps all that its copy held, and stops each shard. | 7 restores and 35 shards | Held |
| Ordered requests and one outbox keep their order. | 43,036 pairs | Held |
| An outbox gets each accepted transfer in, through kills and restores. | 16,088 transfers | Held |
| Outboxes give true positions, also with rival payloads and cancellations. | 32,304 answers | Held |
| Tails and workers with a cursor end with each record once. | 1,357,308 records, over HTTP, gRPC and edges | Held |
| Other Go workers, `weir tail --consumer` and kcat miss nothing. | 1,014,948 records | Held |
| No Kafka offset is used twice. | 466,283 records | Held |
| A failing bucket never reads as `trimmed`. | 2,406 errors, and 42,423 records from behind the trim point | Held |
| No trim passes the archive, or a consumer that holds retention. | 4,665 and 7,732 checks, and `weir verify` at each end | Held |
| No process crashes. | 158 exits, all ours | Held |

The checker caught all 23 kinds of fault that were planted in its records.

**A seventh history stalled, and went unchecked.** It wiped three of nine validators while two others were still rejoining, so the cluster waited, as [the manual says](../docs/guarantees.md#lost-and-old-disks). The test had relied on the status's count of voters, which includes those. It now waits for each one's vote, and the nine-voter history above has the same seed.

### Other checks

| Check | Commit | Result |
| --- | --- | --- |
| `test/blackbox` in full, with its limits of time | `11534f82` | All that it exercised held. |
| The same with `-quick -edges -busy` | `5095b842` | All that it exercised held. Two earlier runs missed fair shares, on cores that other histories filled. |
| A checker for 0.4.0: two histories with TLS, hung disks, and changes of members, keys and tokens | `1a0a7b4f` | 57 and 58 rules held, among them prompt refusals and three failovers within 5 s. Six broke. We read four cases of each, which were intended changes: raw hashes as IDs, `later_from`, ranges without `undated`, and `retired_key`. |

## A bucket that loses an object

The manual promises that no trim passes a record which has not just been read back, and that a lost object is replaced while the cluster holds its records. After the trim, the bucket has the only copy.

| The object is lost | At first | At `5095b842` |
| --- | --- | --- |
| Just before its trim | Replaced | Replaced, also in a trim of 600 MiB |
| A second after its trim | Its 100 records are gone. | The same, as the manual says |
| Between a trim that a consumer held back and its repeat | **100 records were lost** at `5bdbca25`, by [an old reading](bugs/trim-relies-on-an-old-reading.md). | Replaced |
| Between an interrupted trim and its repeat, 11 s later | Not tried | Replaced |
| In an import, by a store that still gives the true ETag | **The import succeeded without 113 records** at `f11b60a5`. | It fails, and a repeat is whole. |

A loss after the trim gave no wrong answer. Reads stopped at the gap with `repairing` or exit code 3, the status said `damaged`, and trims stopped. `weir verify` and a salvage named the positions, and putting the object back cured it. A reading counts for ten seconds, so a loss in that time before a trim can be final too.

## The find: a restore that replaces another

An operator restores an early copy, undoes a consumer's work after the listed cursor, and resumes it. Then a later copy turns up, and is restored instead. That lists a cursor past records which the workers no longer hold. Following the manual's steps, a Kafka group missed 295 records, a Go worker 654 and `weir tail --consumer` 2,303, with no error. Workers with their own cursors were right.

| Option | Verdict |
| --- | --- |
| The restore takes the abandoned epoch's cursors. | A backup cannot know them, nor can an archive to which that epoch never uploaded. |
| A resume always needs `--from`. | One position above a lagging shard's cursor would skip records after an ordinary restore. |
| A resume of stopped shards asks, and the manual gives the step. | Tried, in `2b47bb73`. A history with that step missed nothing. |

A wrong `--yes` still skipped records, and HTTP's `resume_consumer` did not ask. So a resume now [names the worker's last record](consumers.md#a-stopped-shard-needs-its-workers-word).

The second check repeated this with a backup, an archive and both. At `119f0fe1`, shards missed thousands of records in each of three histories. At `5095b842` none missed any. A bare resume was refused, by the command and over HTTP, and so was the listed cursor.

## Not tried

- Separate machines, real disks and power cuts, peak rates, and any cloud's S3.
- Upgrades, running a salvaged log, and moving an archive.
- Alerts, renewing certificates, and the limits on floods and sizes.
- Across an epoch: revoked keys, changed members, and an outbox's expiry and pruning.
- A resume that names a wrong record, and old folders that start again after an abandoned restore.
- Kafka clients other than franz-go and kcat.
- At `5095b842`: TypeScript, clients' TLS, the shipped proxies, forced recoveries, vouches, and limits of time other than the drain.

## The first check

Its 17 histories ran from `1abcc2dc` to `2b47bb73`. None lost or doubled a write.

All ran as real processes on three cores of one host, with modelled disks that were too slow for the load. Some builds had lower thresholds for packing, key tables and striped tails.

**Eleven histories had 27 new epochs,** and ended with 354,172 records. They had 3, 5 or 9 voters in three regions, TLS, and an encrypted archive in SeaweedFS.

| Part | Faults |
| --- | --- |
| Epochs | Restores from the newest manifest, an earlier one and a backup; two in a row; an upload that lands after the restore; a validator that returns with its old folder; a recovery from a lagging survivor; a vouch, also after one region went back to snapshots |
| Validators and regions | Kills, pauses, cuts, wipes, slow disks, handovers, and staged power cuts to one region or all |
| The bucket | It hangs, fails, resets, drops or does not answer uploads, hides objects, cuts or flips bytes, lists stale names, and loses objects for good. |
| Edges, outboxes and workers | Kills and pauses. One outbox of a pair lost its folder, or went back to a copy. |

In the later runs, disks became 20 times faster once a catch-up had taken 8 s, so these histories say nothing of how long one takes.

**Six histories stayed in one epoch,** with 488,056 records. They added full and hung disks, old copies, thin and one-way links, wrong clocks, forgeries, and changes of members, keys and tokens.

The two checkers caught the 27 and 24 kinds of fault that were planted in records. One was first missed: it emptied a filtered page without checking that any of its records was owed. It now picks such a page, and is caught in that same record.

### Promises across epochs

The counts come from nine of the eleven histories, in which epochs undid 63,407 records.

| Promise | Evidence | Result |
| --- | --- | --- |
| An acknowledged write stays at its position, unless an epoch says that it was undone. All readers agree. | 5,379,491 comparisons | Held |
| The log has no gap from the archive into the validators, and each record was sent. | 314,176 records | Held |
| An ID commits again only if an epoch undid it. | 30,630 pairs of commits | Held |
| A refused write never commits, also by the Go and TypeScript clients' word. | 1,404,531 refusals | Held |
| A refusal has a hint. | 1,296,542 refusals | Held |
| A write commits only in the epoch that it names, and only once keys are confirmed. | 146,465 answers | Held |
| Clients that follow the manual, and outboxes, get every undone write and void back into the log. | 136,006 writes | Held |
| Ordered writes and one outbox's transfers keep their order through epochs. | 79,884 writes | Held |
| Two outboxes pay one name once, with rival payloads and cancellations. | The first and third rows, with 33 lost folders | Held |
| A job that is killed and repeated writes each line once, in order. | 12,560 lines | Held |
| A lookup finds an acknowledged or archived write. | 10,723 lookups and reads | Held |
| A `too_old` write committed by that position, or never does in that epoch. | 65 answers | Held |
| Tails, pages and workers with a cursor end with each record once, and nothing undone. | 11 readers in each history, over HTTP, gRPC, edges and TypeScript | Held |
| They undo nothing that the epoch kept. | 376,477 undone deliveries | Held |
| Other consumers and Kafka groups stop at an epoch, and miss no record. | 168 stopped shards, and 1,236,406 records | **The find;** otherwise held |
| No Kafka offset is used twice. | 811,603 records, through franz-go | Held |
| Readers cross from the archive to the live log, and a failing bucket never reads as `trimmed`. | 1,010,780 deliveries from behind the trim point | Held |
| No trim passes the archive, and it goes on after faults and epochs. | 20,030 statuses, 136 faults, and `weir verify` at each end | Held |
| A lost object is replaced while the cluster holds its records. | 9 objects | Held |
| A restore keeps all that a status showed as archived. | 4 restores | Held |
| The backlog keeps to its bound, and drains within 60 s. | 25,613 statuses, and each history's end | Held |

### Promises within an epoch

| Promise | Evidence | Result |
| --- | --- | --- |
| Acknowledged writes survive a minority's lost and old disks, and no ID commits twice. | All six histories | Held |
| Order follows real time, and reads and lookups are linearizable. | The same | Held |
| An ordered request or sequence commits a prefix. | The same | Held |
| Filters omit nothing, and records' times rise. | The same | Held |
| Forgeries, retired keys and removed tokens open nothing, and no command acts after a later one. | The same | Held |
| A backup holds all that was acknowledged before it, and no trim passes it. | The same | Held |
| An answer comes within about 5 s, and commits resume within 5 s of a minority's fault. | The same, with 7 such faults timed | Held |
| A refusal comes at once, given cores to spare. | A limit of 1.5 s | **Missed in one history** |

In that history, 6 of 7,001 refusals took up to 1.7 s. It shared its cores with two other histories and a compiler, and even a status took up to 0.8 s, so it had none to spare. The four that were examined waited on one `WriteInParts` stream, whose answers all came together. Whether the validator or the test's client stalled is not known. The same load on cores of its own, with another seed, kept the limit.

### Its repeat

Eleven more histories ran at once on `b13094b5`, with new seeds, 463,882 records, 721 faults and 15 new epochs. Nine held, and neither of the others was run again.

- One broke the rule that a reader undoes nothing that an epoch kept. That reader's cursor was in a restore that had been given up. The next restore could not know that epoch, and sent it back to the start, as [the manual says](../docs/epochs.md). The checker had judged by the reader's last record, and not by its cursor.
- In the other, the final `weir read` exited with 3 after 10 s, so that history's log went unchecked. Its bucket loses objects on purpose, and had deleted one 1.2 s after a trim. We judged from the object's name that the trim covered it, but did not prove that. [A directed test](#a-bucket-that-loses-an-object) has since given that same exit code.
