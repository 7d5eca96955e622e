# Reading over HTTP

One reader got over a million records a second over gRPC, but half a million over HTTP, and a third of a million from the archive. `weir tail` spent 3.1 µs of CPU on a record, and the validator 1.2 µs. The Go client ran a general JSON decoder on each line, and delivered it as a page of its own, with a page's locks and timers.

## What each change gained

`weir tail` read 500,000 JSON transfers twice, from one validator on the same two cores of a busy machine, without TLS. Figures are for one record.

| Change | Client's CPU | Elapsed |
| --- | --- | --- |
| Before | 3.1 µs | 2.8 to 2.9 µs |
| The client decodes by hand, and joins the lines that arrive together into a page | 1.7 µs | 1.6 µs |
| The encoder keeps the text of the last time and cursor | 1.8 µs | 1.8 to 1.9 µs |
| The validator reads a piece while it sends the last, and the command collects garbage less often | 1.3 µs | 1.4 µs |

The two changes within a row were not measured apart. The encoder gained nothing that we could see in the validator. But `weir read --json` now shares it, and fell from 2.35 to 1.3 µs of CPU. Collecting less often did not help `weir read`. The output of 50,000 records had the same checksum before and after.

The decoder takes apart only the layout that validators write, and passes any other text to the general one. At most eight tails hold a second piece at once, so slow readers cost hardly more memory.

The Node client's tail was the next gap, at twice the time of its paged read, and for the same reason. Joining lines took 50,000 records from 373 and 441 ms to 169 and 266 ms.

## On 32 cores

These are three alternating runs, in thousands of records a second. `BenchmarkOneReader` and `BenchmarkReadingHistory` ran side by side, on a machine that lost CPU to its host in most runs.

| Go client over HTTP | Before | After |
| --- | --- | --- |
| A tail of JSON transfers, with TLS | 260, 219, 250 | 392, 413, 473 |
| The same by pages | 229, 171, 218 | 273, 283, 320 |
| A tail from the archive | 345, 277, 284 | 669, 570, 825 |

On 16 cores of a faster machine, with other work beside it, that tail of JSON transfers rose from 446,000 in one run to 1,159,000, 1,047,000 and 968,000. The later runs had more of the machine, since gRPC, which did not change, rose from 3.1 to 6.4 million. One worker there replayed 680,000 a second over HTTP, 916,000 over gRPC and 849,000 over Kafka, in one run of `BenchmarkPeak/alone` in `test/kafka` at scale 0.1.

## The slowest goroutines

We had guessed that decompressing in the validator came next. Profiles of both ends showed that it did not. At 714,000 records a second, the client's one goroutine was busy 85% of the time, two fifths of that with the socket and TLS. The validator's sending goroutine was busy 63%, mostly with a system call for each 16 KiB of TLS. The one that reads and decompresses was busy only 44%.

So the client now receives on a second goroutine, and the validator sends a large piece in one system call. These are three alternating rounds of `BenchmarkOneReader`'s tail on one log, in thousands of records a second, on 16 cores with other work beside them.

| Change | Rounds |
| --- | --- |
| Neither | 870, 830, 872 |
| The client receives apart | 901, 868, 940 |
| One system call for a piece | 928, 942, 951 |
| Both | 1,056, 1,020, 1,062 |

On 32 slower cores, without IFMA and with some CPU lost to the host, three alternating runs gave 415, 403 and 432 at `8d7da161`, and 476, 511 and 532 at `6060c99b`. There `BenchmarkReadingHistory` read 642, 644 and 654 from the archive over HTTP, and 1,678 to 1,733 over gRPC. The archive was not measured before the change on that machine.

Reading ahead had one trap. Bytes that arrived while the caller was busy would have restarted the timer for a silent validator, and so ended a slow reader's stream.

## What is left

HTTP reaches a million only on the faster machine. A gRPC tail avoids these costs: it gets stored batches from several validators, and decompresses them in the client. [Timing every interface](timing-every-interface.md) has the other gaps.
