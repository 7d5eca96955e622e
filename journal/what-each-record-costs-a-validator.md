# What each record costs a validator

## The problem

Every validator appends each record, applies it and keeps its indexes. Each of those three is one goroutine, so three million a second leaves each 333 ns. These are from profiles of one validator on a busy Xeon, with 35,000 gateways and random payloads, before the changes below.

| Stage | ns a record | Of which |
| --- | --- | --- |
| The writer | 275 | The system's write 150, the checksum 55, the copy 27, the search for empty sectors 23 |
| The applier | 325 | The ID index 130, charges under the ingress's lock 127, opening the entry 67 |
| Upkeep | 333 | Filling filters 90, derived runs 100, a trim's writers 43, times 37, tombstones 33 |

## What each change gained

| Change | By itself |
| --- | --- |
| Filters are filled with plain stores | Upkeep of the ID index fell from 165 and 173 ns to 104 and 106 (`BenchmarkPeak`, in turn). |
| A trim decodes only the blocks that hold its latest 16,384 gateways | Not timed. With 35,000 gateways that is about a quarter of a file of the log. |
| The index of times rests for 200 ms, and not three times its step | Not timed. At the peak a follower read new records back from its log for 0.06 cores, because they had left memory during the rest. |
| Split payloads are joined with no pointer stores and no calls | Unpacking fell from 712 to 653 ns for JSON, and from 1,323 to 853 for nested JSON, in the median of seven noisy runs. The packer checks each batch that way too. |

A filter gains keys while the ID check reads it. Go's only atomic store takes a lock, and a key needed eight.

| Option | Standing |
| --- | --- |
| Plain stores in Go | Tried in a prototype, with the same gain. It is a data race, which the compiler may act on. |
| Copy the filter for each table | On paper. It is up to 32 MiB of garbage three times a second. |
| A lock around each stretch of the filter | On paper. The ID check would wait for upkeep, which may be without a core. |
| **Eight stores in assembly, on amd64** | Built. Other processors and the race detector keep the atomic form. |

## Where the stages stand

Three validators of 8 threads ran `loop-limit` at 3,200,000 offered, on a 32-core EPYC whose host withheld cores in five of six runs. So those runs compare nothing, and none came near three million. The calmest committed 1,690,000 a second while it was profiled.

| ns a record | The writer | The applier | Upkeep |
| --- | --- | --- | --- |
| The busiest validator | 285 | 235 | 315 |
| The other two | 275 to 290 | 245 to 250 | 210 to 230 |

By calculation each could carry three million a second, but the writer and the busiest validator's upkeep with little to spare. We did not find what that upkeep did more. It was not the ID index.

## Workers

A tail with a filter got no stored batches. So the validator unpacked and encoded every record of a wallet's worker, and sent three to seven times the bytes.

Such a tail now gets stored batches, with empty names for the records that it must leave out. It gets them only while they add up to no more bytes than its records would take. Deciding for each batch alone was dropped on paper, since a wallet is missing from many batches, and each of those would have ended a page.

`BenchmarkWorkersInARush` offers two million JSON transfers a second to three validators, with eight workers. It ran on an otherwise idle 32-core EPYC, three times each in turn.

| Filtered tails | Committed a second | A wallet's worker at worst, ms | The others, ms | Unread at the end |
| --- | --- | --- | --- | --- |
| Get records | 1,364,000; 1,785,000; 1,859,000 | 7,722; 7,454; 7,383 | 187, 122, 376 | 2.2 to 3.6 million |
| **Get stored batches** | 1,633,000; 1,797,000; 1,819,000 | **1,124; 1,376; 344** | 295, 348, 284 | None |

A read of a shard also had other cores unpack the next batches, whether or not they held any of its records. It now looks first. A shard with no gateway fell from 450 to 175 ns of CPU time for each record that it passes (`BenchmarkIdleShard`, twice each in turn).

From a finished log, on six cores of a busy Xeon, one tail read 5.1 million records a second. A wallet's shard passed 4.2 million, and a shard of small gateways 3.9 (`BenchmarkOneReader`, one run). The archive uploaded 3.6 million a second to a folder, and read 5.7, so it was left alone.

## What is left

- A shard of small gateways still has its validator unpack each batch that holds one of its records, for up to 600 ns a record of the whole log. Live workers share that. Eight that all replay an old log do not, and together passed only 710,000 a second. Packing the wallets' records apart from the rest would cure it.
- A record that was bundled and is resent alone has another signature, so the leader unpacks its whole batch to compare the payloads. At the peak, a thousand of those a second took a quarter of a core. Only a stored digest would spare that, at 8 bytes a record.
- The writer's time is mostly the kernel's, for fresh pages. A vectored write would save a tenth, and needs a new method on every kind of disk. Files that are used again would save more, but the judging of a torn tail relies on a file's size. Neither was built: at the peak the writer takes a fifth of a core.
