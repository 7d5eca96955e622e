# A shorter manual

The manual of 0.4.0 had 59,000 words, because each fix had become a clause. Readers could not find the common case among the rare ones. For 0.5.0 each page was written again, and says fewer things. Fields went to the OpenAPI file, and flags to the commands' help.

The rules below still held at 0.5.0. A user seldom needs them, but someone who changes the code may.

## Recovery

The recovery keeps the folder's whole log, including any writes whose gateways never got an answer. But it tells clients that the log is unchanged only as far as the folder knew it to be committed, since the others may have given the later positions to other records. Reads with a `min_position` work at once. Other reads, and all commands but those that change members or take rights away, wait for a second voter, since one alone cannot tell its folder from an old snapshot.

The rest count as failed until they rejoin, so with three of five there is none to spare. No write is acknowledged or shown to a reader before a majority of all hold it. Once writes have resumed, the answers to commands wait for that too, but for trims and changes of members. While one waits, the status says `unconfirmed`, and lists of gateways and tokens, `weir bound` and `weir retention` are refused. A validator that restarts with no majority of all in reach cannot tell whether one waits, and does the same. Until writes resume, a command needs only the validators that have rejoined, so that keys and tokens can be shut out before any write commits. If fewer than a majority are in reach, even a read with a `min_position` can be refused for records that came after the recovery. Remove those that will not come back with `weir validator remove`.

**Some records are damaged.** Nothing. The validator repairs them from its peers, and `weir_repairs_total` rises. If the peers have already trimmed those records, it fetches their IDs instead, and the damage goes with its own trim.

**The folder, or a file in it, was deleted or moved.** The validator exits and names the path, before it acknowledges anything more. On macOS, or if another host took the file, answers that need no sync can go on for half a second. Move it back if you can, and start the validator, which fetches what is missing. If that is its oldest file, it copies the whole log again.

## What a restart costs

The next table gives the milliseconds from a restart until a write commits, for 3 voters and for 9. They are medians of 41 runs of `TestWhatARestartCosts` in simulated time, with syncs of 4 ms and round trips of 1 ms. Add the time to boot and to replay the log.

| Who restarts | Kill | Reboot | Reboot with `trust_own_disk` |
| --- | --- | --- | --- |
| A follower | 15, 10 | 10, 10 | 10, 10 |
| The leader | 45, 50 | 120, 105 | 105, 100 |
| The largest minority, with the leader | 45, 50 | 120, 155 | 105, 155 |
| All | 140, 140 | 165, 200 | 155, 155 |
| All, and only a majority returns | 140, 160 | Waits | 160, 165 |
| A sole voter | 140 | Waits | 155 |

## The main tests of each promise

1. `TestSeeds`, `TestPowerCutsLoseNothingAcknowledged`, `TestAnyFiveServeAfterAllNineAreKilled` and `TestARolledBackVoterErasesNoWriteWhileItsOtherHolderIsDown`.
2. `TestWritesAndDefaultReadsAreLinearizable` and `TestWokenLeaderServesNoStaleRead`.
3. `TestATenfoldFloodKeepsFourFifthsOfCapacity`, `TestGatewaysBehindSharedProxiesKeepTheirShares` and `TestIDsHeldByADeposedLeaderCommitOnce`.
4. `TestBacklogDrainsAfterOverloadAndLostReplies` and `TestUncommittedTailStaysBoundedAcrossElections`.

## Limits on clients

If a lookup with `min_position` finds nothing, the validator repeats it as a linearizable one. Even so, `not_found` is not final while an `unknown` attempt can still commit.

A request that stalls or ends within its headers or first 8 KiB is answered `unknown`, since it may be a proxy's second copy. Past one of the configured limits, a client gets `over_capacity` or a closed connection.

Readers take turns, so that they leave the cores to writes. Those within 65,536 records of the end share a quarter of the validator's cores, and those further back another quarter, or at least one core each. While writes come in, competing replays share a sixteenth, or as much of their quarter as they need to read twice as fast as the log grows.

In a rush, lookups, resends, replays, backups and the archive together read from the drive at most a thirty-second of what the log writes. What the page cache answers is free, unless the links between validators are full, and the newest 512 MiB never wait. A lookup beyond that share gets `lookups_busy`, and a read that has waited 3 s gets `over_capacity`.

gRPC's transport may hold `limits.buffered_bytes` again, and a connection that would take it past that is closed. A gRPC page ends short once the two together hold a quarter of the limit.

A validator reads for 32 lookups at once, and makes 16 lists of gateways and four profiles at once. Others get a 429, a lookup only after 3 s.

## Reports of what waits

The count is about half a second late. The time to clear assumes that the rate of the last 8 seconds holds.

**The cluster takes no writes.** No reports arrive, so the figures stay. Each outbox has its own metrics.

**A write hangs on its way.** Its client reports it within six seconds, if a validator can be reached.

**A gateway's key has been retired.** Its outbox is counted, and never drains.

**An outbox holds transfers that are `lost` or `too_old`, or has forgotten some.** They count as waiting, since the log may lack them. An idle outbox is `Silent` between its checks.

## The log

A state's length is padded with up to seven needless bytes, so that no append has fewer than eight bytes in a sector. Backups and releases before 0.4.0 write no prefaces, and those releases read one as a state. Their last append is judged by its first bad frame, which is no tear if one bit, or one byte of its header, explains the flaw. So if such an append has an empty sector of its own, worse damage passes for a tear.

A log that has lost its oldest segments can look like a trimmed one. So each validator compares its start with those of the voters, and refuses reads from before it until a trim or a majority's logs explain it. If one of them holds earlier records that no trim has reached, the validator hands over the lead, gives up its vote as soon as the others can spare it, and copies the log again. A joiner starts past the trim point only if no voter holds more, as after a restore with `--all-history` by release 0.3.0 or earlier. It must have heard all of them, or in a restored log a majority.

A bad block is read as zeros, which fail their checksums, so it counts as other damage does. Four things differ:

- If it would cost the vote, a checkpoint or a backup's records, it must go on failing for ten seconds.
- A bad block at the end of the last segment is never taken for a torn tail. The folder is suspect.
- Start-up fails, and changes nothing, if a segment that it must scan has over 16 bad blocks or no good one.
- A repair writes whole blocks, since Linux must read a block to write part of it. State frames in them are lost, so the segment is closed first if it is the last, and a footer that they reach is written anew.

Both copies of a header share a block. If that goes bad while the validator is stopped, it joins anew and copies the log from that segment on.

At most 32 closed segments are open at once, each with 16 bytes of memory for an entry.

From level 4 on, a command may hold `ShardUpdates`: the leases given and the cursors saved in about 50 ms, with their epoch. It needs no ticket. Each update is checked as it is applied, and changes nothing if its epoch or its lease has ended. A lease's fence is the index of the entry that gave it. A checkpoint lists every consumer with its shards.

If the agreed time is up to a minute behind the last date, batches repeat that date. If it is further behind, the date goes back. A checkpoint says where that last happened, and the highest date before it. At level 3 the replicated state also lists the latest 1,024 such steps, for release 0.4.0.

## The ID index

**Group, in memory.** For a range of runs: the times that their UUIDv7s cover, each gateway's latest time (its *watermark*), and a Bloom filter. The newest have filters of 10 or 32 bits a key. The former and the held runs take up to 76 MiB, and the latter up to 1.5 GiB. It is read from the runs.

**Section, in memory.** A Bloom filter of a range of keys in one run, which lookups of UUIDv7s have read 16 times in vain. They take up to 48 MiB, and go after a span without use. Lookups make it again.

Runs are merged in spare time into ones of 1, 16 and 256 spans, and tombstones by size. Derived runs that hold only UUIDv7s stop at 16 spans, so that their sections fit in memory, unless they follow one that holds random IDs. A validator that lacks sealed runs fetches them in key order, and can resume from any peer. A tombstone comes whole from one.

A match in an old run of the kind `derived` costs a read of 1,024 records. To replace those runs, stop one validator at a time and delete its `ids-derived-*` files.

## The outbox

A file that cannot be read is not damaged. It is written again only from a copy whose checksums hold, and otherwise the store stops. An unreadable payload is tried again every few seconds. The file `used`, beside `store`, says that there must be a store.

Version 2 has the same files, and the first start migrates it in place (`migrate.go`). Its rows keep their IDs, and match any time. Its cancellations get voids; one whose ID the log has forgotten stays `cancelled` with no position. If the folder has the notice `OUTDATED`, or the log shows that it is an old copy, what waits in it may be repeats, and becomes `too_old` unless the log holds it.

The log cannot recognize the repeat of a reference that version 2 has paid. So before it first sends, every folder fixes a time, and turns down the unknown names that are no later (`upgrade.go`). That time is at most the folder's first start in this release, by the log's clock if its own was over a minute behind. It also covers any old rows that it has pruned, with up to a minute more for a caller's clock.

| The log | The time |
| --- | --- |
| Was founded at level 4 | None |
| Was upgraded to level 4 | That of the upgrade |
| Runs 0.4.0, and holds no old outbox's ID that a migrated folder lacks | The start of the search, which covers `--max-age` or at least the folder's last 256 commits |
| Any other | The folder's first start |

## One meaning for each word

Seven words had several meanings in the code. Each now names one thing. Names that users see, or that are stored, stay as they were, such as the files `log-doubt` and `*.tip`, and an archive's `claims/`. Older entries of this journal keep the old words.

| Word | It now means | Its other uses became |
| --- | --- | --- |
| horizon | The last position whose ID may be forgotten | `turnaround` in flow control |
| mark | An entry's place in the Raft log | `keySketch` and `boundary` in the ID index, `milestone` and `syncPoint` in the outbox |
| claim | A worker's request for a consumer's shard | `signature.Verification`, `flow.Usage`, the archive's `ownerFile`, the outbox's `takenRow` |
| note | A fact that is written down for later | `Frame.Changes` in the outbox, `unsyncedFile` in the lab's disk |
| twin | A second process under a validator's name | `forEarlierAttempt` in the sequencer, `sameCATemplate` |
| doubt | Not knowing whether a write or a command took effect | `TailCut` in the log, `maybeKnown` and `maybeForgotten` for IDs |
| relay | A validator that passes entries on | `passOn` at an edge, `Secondhand` reports of outboxes |

A door is now `cpu.Intake`, ballast is padding, and a habit is a `sendPattern`.

## Shorter again, for 0.7.0

The manual had grown back to 43,500 words, and had been kept that short by squeezing sentences. A review found passages that no newcomer could follow, and open bugs filled half of the README. We had three ways to get under 30,000.

| Way | Verdict |
| --- | --- |
| Squeeze further | This had caused the fault. |
| Move the formats and the architecture out of `docs/` | That hides 7,700 words, and makes no page easier. |
| Write each page again for a newcomer, and move what few need | Chosen |

The guarantees, the runbook and the formats kept their rules and steps. Most other pages lost a third to a half. About 9,000 words of rare cases and inner workings went to the entry on each subject, under the heading "Finer rules". The keys of scenarios and reports went to two topics of `weir help`, and the reasons of errors to the OpenAPI file. The cost is that a rare case now takes a search of the journal, where no test keeps it true.

## Lines before and after

The manual shrank, but the code grew: from 90,445 lines to 117,985, and its tests from 68,778 to 83,776. The table counts every line of Go, assembly, TypeScript, JavaScript and Python at `c25eb83` and at `644b846d`, but for generated protobuf code. A row includes the folders below it that have no row, and omits `internal/`. Everything in a folder `test` counts as tests.

| Package | Product before | Product after | Tests before | Tests after |
| --- | --: | --: | --: | --: |
| `` | 0 | 0 | 54 | 54 |
| `api` | 1,513 | 2,430 | 174 | 251 |
| `base/atomicfile` | 23 | 23 | 0 | 0 |
| `base/hint` | 23 | 23 | 0 | 0 |
| `base/mailbox` | 0 | 31 | 0 | 26 |
| `base/oldids` | 0 | 41 | 0 | 0 |
| `base/pause` | 24 | 24 | 0 | 0 |
| `base/protofields` | 48 | 104 | 0 | 0 |
| `base/serial` | 0 | 83 | 0 | 62 |
| `base/threads` | 85 | 85 | 66 | 66 |
| `client` | 4,339 | 4,986 | 2,158 | 2,618 |
| `clients/conformance` | 7 | 7 | 2,176 | 2,540 |
| `clients/typescript` | 2,848 | 3,656 | 969 | 1,189 |
| `cmd/weir` | 3,094 | 4,072 | 43 | 43 |
| `compare` | 2,429 | 2,432 | 385 | 385 |
| `config` | 839 | 885 | 163 | 182 |
| `deploy` | 15 | 15 | 622 | 673 |
| `docs` | 0 | 0 | 363 | 368 |
| `edge` | 0 | 1,213 | 0 | 619 |
| `endpoint` | 486 | 592 | 0 | 0 |
| `endpoint/congestion` | 0 | 152 | 0 | 61 |
| `endpoint/names` | 0 | 85 | 0 | 0 |
| `endpoint/nearest` | 0 | 738 | 0 | 243 |
| `endpoint/stripes` | 0 | 111 | 0 | 0 |
| `examples` | 311 | 379 | 319 | 510 |
| `frontend/bearer` | 28 | 28 | 0 | 0 |
| `frontend/feed` | 288 | 434 | 300 | 364 |
| `frontend/grpcapi` | 1,738 | 1,833 | 1,119 | 1,191 |
| `frontend/httpapi` | 2,620 | 3,271 | 2,252 | 2,412 |
| `frontend/kafka` | 0 | 2,173 | 0 | 480 |
| `frontend/limits` | 512 | 602 | 236 | 292 |
| `frontend/metrics` | 316 | 421 | 82 | 82 |
| `frontend/service` | 568 | 781 | 0 | 182 |
| `frontend/shield` | 0 | 241 | 0 | 104 |
| `frontend/sockets` | 364 | 364 | 0 | 0 |
| `frontend/statuspage` | 530 | 563 | 281 | 292 |
| `frontend/submit` | 153 | 316 | 0 | 0 |
| `lab/bench` | 2,069 | 2,611 | 580 | 1,255 |
| `lab/check` | 570 | 944 | 200 | 393 |
| `lab/child` | 363 | 369 | 147 | 147 |
| `lab/cluster` | 1,234 | 1,502 | 282 | 282 |
| `lab/dev` | 118 | 190 | 136 | 136 |
| `lab/figure` | 92 | 92 | 37 | 37 |
| `lab/load` | 2,321 | 3,433 | 205 | 366 |
| `lab/payload` | 396 | 416 | 102 | 102 |
| `lab/poll` | 128 | 115 | 0 | 0 |
| `lab/ports` | 158 | 158 | 88 | 88 |
| `lab/proxy` | 1,062 | 1,135 | 1,082 | 1,355 |
| `lab/quicksign` | 0 | 417 | 0 | 109 |
| `lab/report` | 1,301 | 1,673 | 227 | 319 |
| `lab/scenario` | 753 | 958 | 144 | 177 |
| `lab/sim` | 3,962 | 4,206 | 3,607 | 4,808 |
| `lab/wan` | 0 | 326 | 0 | 0 |
| `network/pki` | 497 | 497 | 159 | 159 |
| `network/rawconn` | 129 | 129 | 67 | 67 |
| `network/transport` | 1,399 | 1,476 | 652 | 590 |
| `network/wire` | 158 | 198 | 0 | 0 |
| `network/writepb` | 0 | 362 | 0 | 61 |
| `operator/archive` | 0 | 3,002 | 0 | 1,478 |
| `operator/backup` | 829 | 1,490 | 15 | 15 |
| `operator/cli` | 5,040 | 4,487 | 2,914 | 2,340 |
| `operator/folder` | 2,985 | 3,053 | 79 | 79 |
| `operator/layout` | 932 | 954 | 503 | 507 |
| `outbox` | 6,815 | 6,983 | 5,540 | 5,402 |
| `protocol/consensus` | 1,963 | 2,400 | 478 | 575 |
| `protocol/flow` | 1,935 | 2,644 | 1,018 | 1,183 |
| `protocol/host` | 45 | 85 | 0 | 0 |
| `protocol/ingress` | 1,345 | 2,095 | 660 | 934 |
| `protocol/leader` | 1,105 | 1,399 | 360 | 393 |
| `protocol/node` | 2,652 | 3,466 | 982 | 959 |
| `protocol/outboxes` | 432 | 989 | 271 | 585 |
| `protocol/peers` | 688 | 780 | 303 | 284 |
| `protocol/rank` | 0 | 369 | 0 | 0 |
| `protocol/reader` | 774 | 792 | 769 | 971 |
| `protocol/retention` | 174 | 197 | 0 | 0 |
| `protocol/sequencer` | 1,711 | 2,022 | 1,293 | 1,386 |
| `protocol/spread` | 461 | 1,220 | 241 | 591 |
| `protocol/state` | 2,192 | 3,129 | 848 | 1,031 |
| `protocol/transfer` | 535 | 587 | 181 | 181 |
| `protocol/upkeep` | 1,239 | 1,417 | 718 | 742 |
| `server` | 1,413 | 2,245 | 267 | 270 |
| `server/cpu` | 335 | 401 | 170 | 183 |
| `server/logqueue` | 81 | 81 | 37 | 37 |
| `server/spare` | 0 | 184 | 0 | 149 |
| `signature` | 544 | 969 | 222 | 293 |
| `storage/batches` | 326 | 437 | 254 | 290 |
| `storage/bucket` | 0 | 311 | 0 | 93 |
| `storage/disk` | 3,080 | 3,153 | 1,433 | 1,433 |
| `storage/ids` | 4,969 | 5,414 | 2,346 | 2,505 |
| `storage/logstore` | 4,359 | 4,166 | 2,242 | 2,256 |
| `storage/marker` | 0 | 252 | 0 | 69 |
| `storage/packedtail` | 0 | 108 | 0 | 0 |
| `storage/record` | 1,575 | 1,728 | 768 | 815 |
| `storage/timeindex` | 0 | 575 | 0 | 96 |
| `test/access` | 0 | 0 | 725 | 719 |
| `test/blackbox` | 0 | 0 | 5,651 | 5,927 |
| `test/faults` | 0 | 0 | 2,193 | 2,199 |
| `test/floods` | 0 | 0 | 405 | 413 |
| `test/formats` | 0 | 0 | 1,247 | 1,625 |
| `test/kafka` | 0 | 0 | 0 | 882 |
| `test/known` | 0 | 0 | 2,788 | 1,421 |
| `test/kubernetes` | 0 | 0 | 0 | 429 |
| `test/model` | 0 | 0 | 0 | 792 |
| `test/names` | 0 | 0 | 0 | 425 |
| `test/operations` | 0 | 0 | 7,079 | 9,314 |
| `test/outbox` | 0 | 0 | 1,431 | 1,757 |
| `test/rush` | 0 | 0 | 2,024 | 2,431 |
| `test/timings` | 0 | 0 | 846 | 848 |
| `test/writepath` | 0 | 0 | 0 | 729 |
| **All** | 90,445 | 117,985 | 68,778 | 83,776 |
