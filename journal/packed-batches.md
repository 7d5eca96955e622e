# Packed batches

**Problem.** A rush already ran at 90% of the reference disk's byte rate, so only fewer bytes could give more writes. A JSON transfer of 205 bytes took 291 on disk. [The format](../docs/format-entries.md) describes what was built.

Unless a section says otherwise, figures are medians of three alternating runs on a quiet 32-core AMD EPYC virtual machine, with the window controller of release 0.1.0. The rushes were short, so they say little about the ID index's share.

## What each part gains

Nine validators on the reference disk, offered 90,000 single writes a second over HTTP. The first three rows compare `3c5d4b5` with the change that became `9fda669`, over 13 s of rush. The last compares `da732a0` with the same code held to rows, over 5 s.

| Payloads | Stored bytes in rows | Packed | Goodput in rows | Packed | p99 in rows, ms | Packed |
| --- | --- | --- | --- | --- | --- | --- |
| Random, 128 to 192 bytes | 245.6 | 238.3 | 42,285 | 43,490 | 93 | 94 |
| JSON, 205 bytes | 291 | 122.9 | 35,206 | 81,681 | 115 | 104 |
| ISO 20022 XML, 992 bytes | 1,080 | 223.9 | 9,698 | 45,466 | 99 | 102 |
| Binary, 72 bytes | 155 | 112.0 | 62,385 | 83,042 | 97 | 109 |

The first row is the gain of the columns by themselves: 7.3 bytes, or 2.8%. The rest of each other row is compression.
A packed JSON record is 64 bytes of signature, about 14 of columns and 45 of payload. So the disk's limit is 93,900 a second, and goodput was 87% of that. The rest goes to the syncs' fixed time, the window's probes and the ID index.

## The codec

Payload bytes for each record, by the number of records in a batch, with `klauspost/compress` 1.20.4 and 35,000 gateways. The times are for one record in a batch of 340, on a busy machine, and show only proportions.

| JSON | 1 | 20 | 340 | 1,300 | To compress |
| --- | --- | --- | --- | --- | --- |
| S2 | 210 | 97.0 | 80.1 | 77.3 | |
| Zstandard, fastest | 174 | 61.7 | 49.3 | 48.5 | 0.7 µs |
| Zstandard, default | 174 | 61.6 | 49.0 | 47.8 | 0.9 µs |
| Zstandard, better | 174 | 60.1 | 46.7 | 45.1 | 3.5 µs |
| Zstandard, best | | | 45.7 | 44.4 | 12 µs |

At 340 records, XML takes 148.7 bytes at the fastest level and 140.1 at the better one. The binary form takes 38.1 and 36.8.

- The better level saves 2% of a whole JSON record and 4% of an XML one. Its effect on goodput was not measured by itself. It is used when no other batch is being packed and its time is under a twelfth of the commit delay, which in practice means a slow disk in a rush. [A later rule](packing-at-the-peak.md) replaces that one.
- A rush's entries hold about 340 records. Entries four times as large would save 1% and add up to 12 ms of waiting, so their size stayed. For the same reason there is no dictionary, which would also make an entry unreadable by itself.
- An entry's frame, header and column headers take about 85 bytes, which is 0.2% of a rush's bytes. The log's framing was left alone.
- To sort a batch by gateway would save about a byte a record, by calculation, but would break the runs of consecutive positions that receipts rely on.
- Columns store each number's distance from the batch's least. An ID is cut into four numbers at the fields of a UUID, with no knowledge of any generator. Random IDs then cost their 16 bytes and no more.

## Where packing runs

Three validators with a sync of 200 µs and no byte limit, offered 1.6 million writes a second in batches of 500 for 3 s. The generator shares the machine, and the runs vary widely, so each cell gives the range too.

| Writes a second | Random | JSON |
| --- | --- | --- |
| Rows, copied on the loop | 506,000 (245,000 to 727,000) | 431,000 (375,000 to 728,000) |
| Packed on the loop | | 269,000 (234,000 to 282,000) |
| Packed on workers | 848,000 (697,000 to 942,000) | 582,000 (513,000 to 697,000) |

Packing on the loop halves the peak. It is the same code with `leastBytesOffLoop` raised to 4 MiB, so it has no commit of its own. With workers the peak is no lower than with rows; the ranges overlap too much to claim a gain.

A batch is packed before its writes are judged, since a session may be fenced or a key retired meanwhile. If any write is then dropped, the rest are packed again. To judge both before and after would cost the loop more than the rare second packing costs a worker.

The leader decompresses what it has compressed, and compares. No validator needs the payloads before it acknowledges, so a fault in the encoder would otherwise show only when someone read the record.

## What readers pay

| JSON, with the log in the page cache | Rows | Packed |
| --- | --- | --- |
| One reader replaying over gRPC, records a second | 1,427,000 | 1,296,000 |
| One record from an uncached batch of 340 (`BenchmarkRead`, busy machine) | about 75 µs | about 165 µs |

So where the disk costs nothing, a replay of compressed records is 9% slower, and a lookup takes about 0.1 ms more. Both read 58% fewer bytes from the disk. Records that do not compress read no slower than before, and a retry reads no payload at all.

A replay reads 256 KiB ahead and decompresses on other cores. The replay above includes that, and was not measured without it. In the benchmark, whose reader does no work between batches, it gained little.
Frames of 16 KiB would make a lookup cheap again, but by the table above would add about 3 bytes to each JSON record, which is 2.5% of the goodput. They were not built.

## Dates

A batch made while the clocks disagree says that it has no date, yet repeats the last one in its date field. So the field never falls, and a binary search needs no special case. The last date is also in the checkpoint, because the batch that held it may have been trimmed before the next leader starts.

## Upgrading

**Problem.** Release 0.1.0 stops at an unknown command or checkpoint, but its log store syncs an unknown kind of entry as if it held no records. That writes wrong positions into its frames.

| Option | Standing |
| --- | --- |
| The operator runs a command to turn the new formats on | It leaves a longer way back, but a cluster whose operator forgot it would run without them for ever. |
| The leader raises a level once every member says that it reads it | Chosen. Only what a reachable member says now counts, since one that is down may have gone back. |
| Refuse links to an older release once the level has risen | Safe, but the old validator would wait with no message. |
| Send an older release the entries up to its first unreadable batch | Chosen. It meets the entry that raised the level, and stops with an error. |

`TestAnUpgradeFromTheFirstReleaseLosesNothing` moves five validators of the real 0.1.0 under overload. In two runs on a busy machine, the longest gaps between acknowledgements were 275 and 314 ms.

## Wrong guesses

- The simulation finds payloads in what is written to disk, and compression hid them. It now decompresses frames too. Its payloads were zeros, which left its disks with almost nothing to write, so they are now mostly noise.
- The first upgrade test capped the disks' byte rate. The lab's model of the page cache knew nothing of what the old release had written, so every upgraded validator read its log cold for a minute. The test now limits the cluster by sync delay and a small bound.
- A cut of full entries that differed by 13 bytes moved one figure of the rush model by 2%. That figure is more sensitive than it looks.
