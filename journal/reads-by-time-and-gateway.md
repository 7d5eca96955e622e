# Reads by time and by gateway

**Problem.** The log could be read only by position or by ID. It could not give January's transfers, one merchant's transfers, or a transfer that had been trimmed. The answer had to add no index and no write to a commit, since the disk's bytes are what limits a rush. [The manual](../docs/searching.md) describes the result. [Plain tests](filters-are-plain-tests.md) have since replaced the rules for times below.

## Finding a time

Every batch has a date that never goes back, so bisection over positions finds a time in about 20 reads of one batch each. The first probe is at the reader's own position, so a page after the first costs one read. A table of dates in each segment's footer would save most probes, but changes the format.

The target is 50 ms in 100 million records. In one run of `BenchmarkSeek` over that many, on a busy machine, a search took 1.4 ms from the page cache and 12.3 ms cold. The slowest took 25.8 ms. In 100,000 records, finding a time and reading 100 records takes 1 to 2 ms.

## Finding a gateway

A packed batch holds its gateways' numbers as one column. A search reads the log in pieces of 256 KiB into a buffer that it uses again, checks each entry's checksum, and decodes that column alone. Only a batch that holds a match is opened and decompressed. Nothing enters the cache of batches, so a search does not push out what tails share.

The limit is the copy out of the page cache and the checksum, over 240 bytes a record. Reading only the column would touch a hundredth of that, but could not check the checksum, and one flipped bit would then hide a transfer with no error. We did not build it.

These are medians of three runs of `BenchmarkSift` at `17f7df0`, over 3 million records in the page cache of a 32-core AMD EPYC virtual machine. Its host was busy: the machine waited for about a quarter as much CPU time as it used.

| Payloads | The gateway is in 1 batch of 128 | It is in every batch |
| --- | --- | --- |
| Random, stored as they are | 20.9 million records a second | 8.0 million |
| JSON, compressed | 32.6 million | 2.1 million |

The target of 10 million is met for the first column and missed for the second. There each batch is opened whole, and its one Zstandard frame is decompressed for a single record. Decoding only the matching heads should close the gap for random payloads. For compressed ones it would take more cores, which writes need, or smaller frames, which cost stored bytes.

In three alternating runs of `scenarios/searches.yaml`, with all nine validators searched without a pause, the rush's p99 was 119 ms (110 to 133), against 112 ms (104 to 121) with no searches. Goodput was 40,082 against 42,004, with overlapping ranges. Each search went through 10.3 million records a second (8.3 to 13.0), and the largest validator's memory was 332 MiB against 308.

## Leaving room for writes

A replay is slowed by its client and its socket. A search that finds nothing has no such brake, so it works in turns of 1 MiB, in a lane of its own with a sixteenth of the cores. A fixed rest after each turn would have slowed searches of the page cache, which do no harm, as much as those of the disk, which do. So a turn rests only for nine times what it takes beyond 2 ms, and only while writes come in. That rule is tested in simulated time. We have not measured it on a log that is larger than the page cache.

## Answers that are never silently short

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| A record with no time | Include it in every range that it may belong to | Treating it as having the date before it would tile the log exactly, but would leave all of 0.1.0's records out of every range with a start. Failing the read would make the month of an upgrade unreadable. |
| A range near the trim point | Fail, unless a record still held is dated before the range | Storing the date at the trim point would let a few more reads pass, but needs new replicated state. |
| A tail with an end | End at the first record dated at or after it | Ending by the clock is unsafe: a batch's date is the earliest of a majority's clocks, so one in the range can still commit a minute later. Writing a marker on an idle log would be a new write. |
| A validator of 0.1.0, over gRPC | New methods, which it fails | It ignores unknown fields, so a filter in the old request would return every record. Over HTTP it already rejects unknown parameters. |
| A column for the time | On a terminal, and when a flag asks for times | Always printing it would move the columns that scripts cut. |

## What went wrong

The first version of the searching scenario asked for a gateway that did not exist, so its readers did nothing and the rush looked untouched. The reported search rate of zero gave it away. The bench's test now checks both the rate and the name.

## The speed of a search

These are medians of three runs on a 32-core AMD EPYC virtual machine, with the log in the page cache. The first two rows come from `go test ./internal/protocol/reader -run '^$' -bench Sift -records 3000000`, and the last from `weir bench scenarios/searches.yaml`.

| Search | Records a second | Also |
| --- | --- | --- |
| A gateway that writes seldom | 21 million, or 33 million with JSON payloads | |
| A gateway that writes every few milliseconds | 8 million, or 2 million with JSON payloads | Every batch must be unpacked |
| A gateway that writes seldom, on all nine validators in a rush | 10 million on each | The writes' p99 is 119 ms, against 112 ms with no search |
