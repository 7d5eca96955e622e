# Reading history through the same API

## The problem

A reader below the trim point got `trimmed`. To see one old month it needed a restore of the whole archive, and a consumer's worker needed the bucket's credentials and the secret key.

## Decisions

**The validator fetches, and the log's own code scans.** An object in memory is read by the same filters, shards and packed tails as the log. The workers' separate reader of the archive is gone. Each turn asks the log first and the archive only on `trimmed`, so a trim may overtake a reader anywhere.

| Question | Chosen | Why not the other |
| --- | --- | --- |
| Which manifest? | The one that the replicated state names | A listing may be stale, or lead with a restored copy's. |
| Where does a read with no position start? | At the trim point | `weir tail` and others find the log's end with `?limit=1`. Every live tail would have needed the bucket. |
| Who holds an object? | A shared cache of 256 MiB, in which it stays a second at least | If each reader held its own, 1,024 could take 16 GiB. With plain eviction, more readers than fit would each download 16 MiB for a page. |
| Do gateways' signed lookups use it? | No | They already get the position, and a million gateways could each start a download. |
| What does a failing bucket give? | `repairing` | After `trimmed`, a reader may skip the records. |

Downloads have their own account under the disk's rules for a rush, which comes to one object in two seconds. None starts while the links are full.

## What was wrong at first

- A restore ends a part early, but its summary of times still counted the undone records, as did every list above it. Such parts now say `cut`, and are read in place of being counted.
- Lists were cached by name and epoch. One that was read through the old epoch's manifest stayed whole after the new manifest had cut it, and **served undone records.** An independent test found that. The cache's key now has the part's end.

## Measurements

`BenchmarkReadingHistory` has one Go client follow four million trimmed records of 160 bytes, from SeaweedFS 4.18 on loopback. Each figure is one run, on a machine that was also busy with other work.

| Reader | Records a second |
| --- | --- |
| gRPC, on 32 and on 16 cores | 1,570,000 and 1,960,000 |
| HTTP with JSON, on 32 cores | 316,000, which misses the million. Its limit was not profiled. |

Month-end ran for 25 s on 16 cores with only 16 MiB retained, once each. Its constant trims cost 12% of the goodput with no archive at all.

| Run | Goodput | p99 |
| --- | --- | --- |
| No archive | 39,166 | 90 ms |
| An archive | 39,278 | 93 ms |
| The same, while four readers replay it at 603,000 records a second in all | 39,114 | 92 ms |

That history nearly fits in the cache, so it says little about the ration of downloads.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A validator without the archive's key answers a read or a lookup of trimmed records with `repairing` if another has it or has not been heard from, so that clients move on, and otherwise `trimmed`. An unencrypted archive needs no key.

- A read with no position or filter starts at the trim point. `weir read --from 1` reads everything, and a range of times fetches only its own objects.
- A lookup with a token returns the whole record. For a forgotten ID it searches up to eight objects by the ID's time, and otherwise answers `too_old`. A gateway's signed lookup never uses the archive, so no payment waits for it.
- Readers share 256 MiB of each validator's memory. In a rush, downloads get about one object of 16 MiB in two seconds, so a read may get `over_capacity`. A failing bucket gives `repairing`. Retry both.
