# The ID index

## The problem

Every (gateway, ID) must be remembered for ever in about 150 MiB, on a disk that the log already fills: at 246 bytes a
record, each 2.5 bytes of index a write costs 1% of goodput. The CPU and memory figures are in [docs/format-ids.md](../docs/format-ids.md#measurements).

## What an entry holds

| Option | Bytes written a key | CPU a write | Standing |
| --- | --- | --- | --- |
| Pebble, two settings | 108 to 176 at 30 million keys, and rising | 11 to 14 µs | measured in an earlier prototype |
| Runs of 16-byte entries with a Bloom filter, merged four at a time | 32.5 at 30 million keys | 0.5 µs, with no checksums or recovery | measured in the same prototype |
| **A 38-bit hash and a stretch of 1,024 positions, Rice-coded** | 3.75 | 1.0 to 1.3 µs | built |
| **Below the trim point: whole keys sorted by gateway and ID, as differences** | 23.0 more | 1.6 µs in all | built |

Sorted hashes cost about 20 bits each, because their order carries the rest. The stretch costs 10 bits. The price is that an
old duplicate reads 1,024 records of the log, which is rare. No filter is stored: filters are rebuilt from the entries after a start.

A sealed entry cannot get much smaller. A UUIDv7's 74 random bits and the 8-byte digest are 17.25 of its 23 bytes.

Sealing runs ahead to the end of the span. Sealing exactly what was asked, every 64 MiB of log, would make 370 runs in a
40-minute rush; this makes 95 for the same bytes.

## Knowing that an ID is new

The plan was one highest ID for each gateway. On paper it failed twice. One ID from a wrong clock raises the fence for ever. And
an ID just under the fence, which is common when writes arrive out of order, must be looked up in all of history.

A fence that ignores IDs "too far ahead" needs a clock, or a vote among gateways that goes wrong when most are hours behind, as
after a rush. So instead each run keeps a few intervals that cover its IDs' times. An odd ID makes an interval of its own, and
fresh IDs fall between intervals. Fences remain, for each group of runs, to serve the gateway that is working through an old outbox.

Filters belong to groups of up to eight runs, not to runs. One for each run would be 50 cache misses for a random ID, not 8, and
would have to be rebuilt at each seal and merge.

## No manifest, no open files

A run's name is its range, and it gets that name only when it is whole. Open takes the longest chain that the files allow, which
also deals with a folder that was copied while live or overwritten with an older one. Pages are a pure function of the range, so
even two files of one name can be mixed.

A lookup opens the file and closes it again. That replaces a descriptor cache and reference counts. With random IDs, system calls
(the open, the close and two reads) were 27% of the CPU, and decoding a page was 24%.

## Transfers carry entries, not files

Copying files is cheaper for the sender, but validators cut their runs at different places, so a change of peer would throw away
up to 6 GB. A request names a range and the last key received. Any peer can go on from there.

## Bounding the replay

Restarting nine validators with reads capped at 11 MiB/s took 41 s. The replay began at the last derived run: up to a span of writes, 246 MiB, and three quarters of another while that was flushed at a rush's pace.
A span counts writes, so with large payloads there was no useful bound at all.

| Option | MiB read at a restart: least, median, most | Cost in a rush | Standing |
| --- | --- | --- | --- |
| Whole tables, and a checkpoint every 256 MiB | 224, 340, 478 | 1.57% of the log's bytes | measured |
| **A run and a checkpoint every 64 MiB, from a table that stays in use** | 81, 121, 183 | 1.67%, and 41 more syncs in 980 MiB | measured |
| Smaller tables | about the same | A quarter of the slack before the index is full and commits wait | on paper |
| Temporary parts, then the whole table again | about the same | 1.1% more | on paper |

The price is four times as many runs until they are merged, so the count that forces a merge rose from 512 to 2,048. Scrubbing, at 4 MiB/s, and loading filters now wait for the replay.

## The loop

A cache miss took about 190 ns on the test machine, and the first version paid two for each write.

| Change | IsNew and Add |
| --- | --- |
| First version | 550 to 690 ns |
| Huge pages for the table (tried on a bare array: 201 ns a miss became 190) | dropped |
| Insert 16 keys at a time, so that their misses overlap | 540 to 600 ns; Add alone fell by a third |
| Skip the table when the ID is above its gateway's highest in it | 300 ns in order, 470 ns when shuffled by seconds |

Filters first had atomic words, so that the newest could be added to in place. That cost 105 ns a key. Copying it for each flush is simpler.

## Wrong guesses

- Merges were to wait for spare capacity unless the runs passed a fixed count. But random IDs and stragglers pay for every
  unmerged run: random IDs cost about 8.4 µs a write between 20 and 40 million keys. A merge is now also due when wasted reads outweigh its bytes,
  which made that 5.8 µs.
- A damaged sealed run was tried from the log once, then left to peers. After one passing failure, a run above the trim point
  was left to a transfer that nobody would request. It is now retried until the caller says that the log starts later.
