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
