# Readers at two million a second

## The problem

With bundles, the far region's tail fell 7 s behind in a rush of 30 s. Its delay grew evenly, while its validators were current. And eight workers that replayed a log passed only 710,000 records a second together.

## What each change gained

`BenchmarkOneReader` reads a finished log of JSON over gRPC and TLS. These are millions of positions a second on a 32-core AMD EPYC, three times each. The first two columns ran in turn.

| Reader | `0f98b8de` | With the first three changes | With the fourth |
| --- | --- | --- | --- |
| One tail | 3.0, 3.3, 3.0 | 5.4, 5.7, 5.6 | |
| A wallet's worker | 2.5, 2.7, 2.5 | 4.0, 4.2, 3.8 | |
| Eight workers from one position | 0.5, 1.4, 1.3 | 2.7, 0.8, 0.7 | **2.6, 2.5, 2.4** |
| Eight that start 100,000 apart | 0.5, 1.5, 1.5 | 2.9, 0.8, 0.7 | **2.9, 2.7, 2.6** |

1. **The Go client unpacks up to four pages at once.** A current tail gets one batch to a page, so each of its two stripes unpacked on one core, at 600 ns a record. The first two rows are this change alone.
2. **A shard's reader leaves its batches in the cache.** Small gateways are in nearly every batch, so each of their workers had the validator unpack the whole log.
3. **A replaying shard waits briefly for those just behind it** (`limits/convoy.go`), or they would never come within the cache's reach. This and the last were not timed apart.
4. **A filtered tail may take stored batches at twice its records' bytes.** A wallet with two fifths of a singly signed log was at the very edge of the old rule, which we take for the cause of the slow runs. Denying it those batches on purpose made it three to four times slower.

We did not pack the wallets' payloads apart from the rest, which would spare small shards seven eighths of the unpacking. By calculation a second frame in each batch costs every rush 1% of its disk.

## What is left

On separate and very busy machines, the tails' p99 was 0.3 s at 1,460,000 a second and 1.2 s at 1,730,000. There the bench's reader spends 215 ns a record on one goroutine, nine tenths of it in checking, and shares its machine with the load. The archive was not changed: it uploads [3.6 million a second](what-each-record-costs-a-validator.md) to a folder.
