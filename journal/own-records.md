# A gateway's own records

## The problem

A merchant could not list what it had sent. Its key looked up one ID at a time, and a read token shows everybody's records. An operator's search by gateway read its whole range, which took 9 s for 200 million records in the page cache. Each filtered tail also woke for every entry and sifted it, and in one trial 500 of them fell ever further behind.

None of the three remedies may cost a rush anything while nobody uses it. The peak's disks are full, and month-end has no margin.

## Who may read

| Option | Standing |
| --- | --- |
| A token for each gateway | On paper. A log holds 256 tokens, and a restore drops them. |
| A signature over each request | On paper. It needs a canonical form of a query in HTTP and in gRPC, and no `curl` could use it. |
| **A pass: the gateway's signature over a time within the hour** | Built. It takes a token's place, so edges and proxies need no change. |

A pass is kept from other routes by its type. `Service.Authorize` knows only tokens, and `Service.Admit` gives an `Owner`, which only a `feed.Request` takes. The feed forces the filter, and drops the request for stored batches, since those hold others' records.

Owners have a budget of their own. With the readers' 1,024 places, one merchant could have kept every consumer out.

## The index

The index of times already listed each block's writers. But a search would have had to parse a whole file for each million positions, and [with no retention](writers-by-the-quarter.md) the files keep only the latest writers.

| Option | Bytes a record, at the peak and at month-end | Standing |
| --- | --- | --- |
| Keep the whole lists, and go through them | 0.4 and 3 | On paper. They cost month-end 1% of its goodput, and a statement's time would grow with the log. |
| A Bloom filter for each part | 0.08 and 0.04 | On paper. A hit still reads a million records. |
| Each gateway's positions | 0.5 and 3 | On paper. An entry must be unpacked whole, so a position saves little over a block. |
| **The lists inverted, in hashed buckets** | **0.31, measured, and about 2** | Built. A lookup is two small reads for each part, and memory holds 32 bytes of each file. |

Who makes the files mattered more than their form.

| Option | Standing |
| --- | --- |
| Everybody, as each part ends | On paper. That is 2% of month-end's disk. |
| Everybody, in spare time | On paper. After each rush, every voter would read the whole rush again, for clusters that never search. |
| Only replicas | On paper. A cluster with none would never get quicker. |
| **Replicas as each part ends; voters in spare time, for a week after a search lacked a file** | Built. The first search at a voter is as slow as it was. |

`BenchmarkStatement` reads 100 records by a range of times, from a log in memory, on a crowded machine:

| Records in the log | No index | Index | Index, as a process's first read |
| --- | --- | --- | --- |
| 20 million | 788 ms | 54 ms | 47 ms |
| 200 million | 9,020 ms | 34 ms | 104 ms |

The first read checks each file against the log, unless upkeep has done so already. A search skips the times of a part's blocks if the gateway has only a few there, since loading those costs as much as reading eight blocks.

## Tails

One goroutine goes through the heads of each new entry, notes the latest runs of each watched gateway, and wakes only those tails. It sleeps while nothing is watched. A tail then reads by the same `Scan` as any other, which asks that list first and the index second. So there is no handover between catching up and following, and a tail that falls off its list merely reads as a search does.

A tail that is behind is the hard case. One record costs 0.3 ms if its batch must be unpacked for it alone. At 7 records a second each, 7,000 such tails need 15 cores merely to keep their distance. So they take turns in rounds through the log (`limits.Sweep`), and share each batch through the cache. A fifth of the time goes to whoever has waited longest.

The first form passed with 2,100 tails, and collapsed with 14,000. These runs had 250,000 records a second, of which 50,000 were theirs, and replicas of five cores on a crowded machine.

| Form | p99 | What was wrong |
| --- | --- | --- |
| Every turn in the live lane, and a tail's first among the searches | 377 s | Tails that waited 10 s began anew, in a lane of one slot. |
| The watch begins before the first piece | Unfinished after 30 s | 2,500 tails queued for the lane while the replica used 1.3 cores. To hand a slot on cost more than the turn. |
| No lane for a record at hand; the one pass unpacks; the hindmost first | 9.2 s, with a replica killed | Each tail that reconnected ran alone until it met the rest, who waited for it. |
| **Rounds, and a search of a block's list by bytes** | **2.4 s, with a replica killed** | The last step changed both, and spread the tails over both survivors. |

That form still collapsed in two of three runs of `scenarios/own-tails.yaml`, which has a million records a second. A tail that was behind sent each record by itself, so it cost more than a current one, and a stall was for ever. Now a piece gathers all that is ready. The same change let a gateway's list reach back by positions, where it had held 32 runs, and took the pass and the tails off one lock. Their gains were not measured apart.

These ran on an otherwise idle 32-core EPYC, with three voters and five cores for each member. Every tail had exactly its records.

| Replicas | Tails | Goodput | Tails' p99, ms | A replica's CPU, s |
| --- | --- | --- | --- | --- |
| 2 | 0 | 981,000 to 992,000, in four runs | | 17 to 19 |
| 2 | 14,000 | 978,000; 984,000; 987,000 | 389, 754, 557 | 61 to 64 |
| 1 | 7,000 | 996,000 | 328 | 63 |
| 3, of which one is killed for 3 s | 14,000 | 963,000 | 13,400 | 83 and 90 |
| None, before that change | 14,000 | 877,000 | 188 | |

So a replica's cost follows its own tails, and the voters pay under 1%. The aim of 200 ms is missed, with replicas at four of their five cores. In a profile at half that rate, unpacking took 13% of a replica, sending 15% and the turns 30%.

A client used to take a tail for heavy by the positions that it passed, and then asked every near validator each second where to go. That would have been 14,000 rounds of questions a second, so a tail of one gateway now counts only its records.

A tail with no records says every 500 ms how far it has looked. A longer pause for many tails looked cheaper, but a client probes an endpoint that has been silent for about a second, and a probe costs more than the line.

An edge sends reads with a pass to replicas. At first a lone replica that had failed once was never asked again, because a set of one endpoint was never probed.

Wrong answers are caught in the simulation of the whole product. With one block dropped from each lookup, 4 of 12 seeds failed. With retired keys left unchecked in tails, 1 of 12 did.

## What it costs when unused

`test/cost` compared the code before with the same plus the pass, the index and the first form of the tails. A batched write took 1.006 times the CPU, and a signed one 0.991. Month-end at three tenths of its scale, in turn on a crowded machine, gave 12,770, 13,174 and 13,379 a second before, and 13,152, 13,202 and 13,440 after. A test holds a voter that was never searched to making no file.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A gateway may have 16 reads of its own records open at a validator, and all of them half of its connections. An edge passes on 1,024 by default.

A merchant's 100 records took 34 ms to find among 200 million, and 9 s with no index. Searches get a sixteenth of the cores, and yield the disk to writes.

A replica always indexes gateways, while a voter does so only outside a rush, and for a week after it was last searched.
