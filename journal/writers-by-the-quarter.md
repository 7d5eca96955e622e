# Writers by the quarter

## The problem

A trim must know each shard's last trimmed record, or it stops workers that lost nothing. So the index of times began to list the gateways of each block. That took about 3 bytes a record, and [1% of month-end's goodput](where-the-time-goes.md#after-the-fixes-of-losses-and-wrong-answers), even in a log that is never trimmed.

## Options

A trim remembers only the latest 16,384 gateways. Whatever cannot change those may be left out.

| Option | Bytes a record | Standing |
| --- | --- | --- |
| List nothing without a retention | 0 | On paper. A trim by hand would read all that it deletes before workers could pass it. |
| Sorted sets of gateways, with no positions | About 0.5 | On paper. A worker that stands between its last record and the block's end would be stopped. |
| Leave out a record if every shard that could hold it has another soon after | | On paper. With up to 1,024 shards, "soon" is over 10,000 records, and each record costs a test for every count of shards. |
| One list for each file | 0.07 | On paper. A trim reads up to a million records, which is 22 s of the reference disk. |
| **One list for each quarter of a file, unless there is a retention** | **0.28 with a million gateways, 0.03 with a thousand** | Built (`BenchmarkFill`). A trim remembers exactly what it did before. |

The price is that a trim by hand reads up to 262,144 records at its end, where it read 1,024. It reads all of its records anyway, to seal their IDs. A retention trims every 64 MiB, so it would read half the log that way. It therefore keeps the whole lists, as does a quarter whose lists are short.

## Month-end

These ran on an otherwise idle 32-core EPYC with a rush of 28 s, in turn, and differ only in the lists. Every answer was right. The host withheld some time in the first run of whole lists.

| Lists | Goodput | p99, ms |
| --- | --- | --- |
| Whole | 43,605; 43,901; 44,087 | 95, 88, 85 |
| **By the quarter** | **44,510; 44,556; 44,600** | 91, 86, 84 |

## Saving at a shutdown

Nothing called `Index.Save`, which wrote the last, unfinished file. It is deleted. It would have added up to 3 MB to each stop of a rolling restart, to spare the next start at most 256 MiB of reads in spare time.
