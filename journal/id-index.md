# The ID index

## The problem

Every (gateway, ID) must be remembered for ever in about 150 MiB, on a disk that the log already fills: at 246 bytes a
record, each 2.5 bytes of index a write costs 1% of goodput. The CPU and memory figures are [below](#measurements-of-010).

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

## Measurements of 0.1.0

Each figure is from one run, with two cores of a busy AMD EPYC virtual machine, Go 1.26, and all files in the page cache. The log is synthetic:
35,000 gateways of Zipf-distributed sizes, 160-byte payloads, and IDs up to 3 s out of order. CPU is the whole process's, which includes
flushing, sealing, merging and making up the records, but not reading a real log. Retention keeps 8 million writes.

```sh
go test ./internal/storage/ids -run - -bench 'History/^ordered$' -benchtime 1x -cpu 2 -timeout 0 -v -writes 1000000000
```

| Workload | Writes | CPU a write, by fifths of the run (µs) | Bytes written a write, last fifth | Live heap / peak RSS (MiB) | Need a lookup, last fifth | Finding an old ID |
| --- | --- | --- | --- | --- | --- | --- |
| `ordered`, with merges | **1 billion** | 1.0, 1.3, 1.3, 1.3, 1.1 | 7.6 (10.3 over the whole run) | 95 / 161 | 0.002% | 194 µs |
| `million-gateways`: a rush, so no merges | 100 million | 0.9, 1.0, 1.0, 1.0, 0.9 | 4.3 | 120 / 231 | 0.001% | 131 µs |
| `retention-rush`: large gateways fall behind | 110 million | 1.4, 1.6, 1.6, 1.7, 1.5 | 26.7 | 106 / 160 | 0.007% | 39 µs |
| `retention`, with merges | 350 million | 1.7, 1.7, 1.7, 2.8, 1.7 | 49 (67 over the whole run) | 106 / 179 | 0.002% | 44 µs |
| `stragglers`: a tenth come late, by up to the whole run | 100 million | 0.8, 1.3, 2.6, 5.3, 5.3 | 6.9 | 95 / 205 | 4.8% | 111 µs |
| `random`, stopped after four fifths of 100 million | 80 million | 3.3, 5.8, 17, 43 | 7.1 | 94 / not taken | 100% | not taken |
| `random-retention` | 40 million | 1.6, 4.1, 5.8, 7.6, 8.9 | 32.5 | 94 / 203 | 6.1% | 50 µs |

That release's derived runs took 3.7 bytes a key. Today's take 5, each time that a key is written, because they hold exact positions.
The benchmark flushes whole tables. A validator flushes parts, and their watermarks add about 1 byte a write.

A recent ID is found in under 1 µs. Opening the index took 1 to 4 ms. Loading the filters then took
1 to 3 s from derived runs, and 9 to 12 s from sealed ones.

The consensus loop's share of a write (`-bench Loop`, median of three) is 0.30 µs for IDs in order, and 0.47 µs when they are up to 3 s out of it.

## Wrong guesses

- Merges were to wait for spare capacity unless the runs passed a fixed count. But random IDs and stragglers pay for every
  unmerged run: random IDs cost about 8.4 µs a write between 20 and 40 million keys. A merge is now also due when wasted reads outweigh its bytes,
  which made that 5.8 µs.
- A damaged sealed run was tried from the log once, then left to peers. After one passing failure, a run above the trim point
  was left to a transfer that nobody would request. It is now retried until the caller says that the log starts later.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

The leader shows most IDs to be new from memory, where filters of up to 384 MiB cover the newest 50 to 100 million. They grow up to fourfold while one of a heavy gateway's outboxes lags. Otherwise it reads the ID index, which is called a *lookup*.

| A gateway's IDs | Lookups beyond the filters |
|---|---|
| UUIDv7s nearly in order, however old | Almost none |
| A backlog that falls between older IDs, as from a second outbox | About 1%, but far more for many such backlogs at once |
| UUIDv7s scattered over hours | Up to one each |
| Other UUIDs, and counters, which have four zero bytes in a row | One in every older file, so the disk's reads limit the cluster |

Any other new ID is `malformed`, so give a hash the version and variant of a UUIDv8.
