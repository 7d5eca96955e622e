# No gap between syncs

**Problem.** In a rush the disk idled 0.9 ms between two syncs. The writer went to the loop and back, renamed the counter's file, and only then encoded and appended the next group.
If bytes take a share ρ of the disk, it syncs once in (2 ms + the gap) ÷ (1 − ρ), and a write waits between one and two such periods. At ρ = 0.93 the gap alone made 24 ms of a p99 of 96.

## The roofline

A record takes 239 bytes of the reference disk, so 11 MiB/s hold 48,300 a second with no syncs at all. The rest is a trade between the rate and the wait:

| Writes a second | The least p50 and p99 that syncing allows, ms (calculated) |
| --- | --- |
| 25,000 | 6.4 and 8.5 |
| 42,000 | 30 and 40 |
| 44,000 | 50 and 66 |
| 45,400 | 100 and 133 |

Those rows allow 6 bytes a record for the ID index. [Holding it in memory](a-horizon-for-ids.md#the-derived-index-in-a-rush) moves each rate up by about 900.

## The design

`62f76f9` queues the next sync's job while the last one runs. The job takes its changes only as it starts, so it covers all that came meanwhile. A second worker appends to the file whenever 64 KiB have gathered, and renames the counter's file after a sync.
The counter's rules are unchanged: it is durable in the log before it is announced, and the rename only adds evidence of a restored folder.

## What each change gained by itself

Nine validators shared one quiet 32-core machine, and the rushes lasted 10 to 12 s. Each figure is one run.

| Change | Without | With |
| --- | --- | --- |
| No gap: goodput, at a p99 of about 93 ms | 43,123 and 43,332 | 43,963 and 44,013 |
| Then the index in memory and [refusal by rank](refusal-by-rank.md), together: goodput and p99 | As above | 44,776 and 44,951, at 83 ms |
| [Longer gathering](wake-ups.md): goodput | 44,776 and 44,951 | 45,016 and 45,066 |
| [Turns at upkeep](upkeep-in-spare-time.md#taking-turns): p99 at normal load | 15.9 and 15.9 ms | 15.4 and 15.1 ms |
| [Write-out](write-out.md) | | Declined |

Flow control holds the wait steady, so a faster disk shows as goodput and not as a shorter wait. With `target_delay: 115ms` the same build took 45,188 and 45,256, at 90 and 89 ms.

## Normal load

The aim was a p99 of 11 ms at 25,000 writes a second, and it is about 15. With a disk that takes no time, the same load has a p50 of 3.7 to 4.2 ms and a p99 of 7.8 to 8.4. That is the generator, a proxy, and four hops between processes that wake from sleep.
The disk's floor of 6.4 and 8.5 ms comes on top. Gathering is not the cause: at its shortest the p99 was 15.7 and 17.9 ms. Only write-out lowers that floor.

## A paused leader

A paused leader cost the whole election timeout of about 500 ms, which is sized for the worst hosts. A shorter fixed timeout would cause elections on those.
With `165e99e` a follower waits 120 ms, plus four round trips, plus twice the longest silence that it has lately seen from a leader, and never longer than before. A silence that led to a needless election counts too, so the mistake is not made again. The gap fell to 257 ms in one run.

## Wrong guesses

- The gap between [spaced syncs](capped-disks.md) looked to flow control like a slow sync, which is worth a longer queue. It is worth a shorter one.
- Upkeep was thought to add 4 ms at normal load. With all of it turned off the p99 was 14.8 ms, against 15.1 and 16.9 with it, so little was left to gain.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Each sync covers all that arrived during the last, and a second worker appends while the disk is busy (`consensus/handoff.go`). On a throttled disk, many small syncs would spend the quota on the file system's journal. So stalls that recur with no break space small syncs by up to 55 ms.
