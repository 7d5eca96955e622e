# Tails at the peak

## The problem

At a million JSON records a second the log is 121 MB/s, and 310 unpacked. [Between machines](peak-on-separate-machines.md), one connection carries 135 to 150 MB/s nearby, and a machine sends 360 at most. In the first whole run, six load machines each tailed the log, several from the leader. Tails got 110 MB/s and fell 14 s behind, and the leader's link was full.

## What each change did

The figures between machines are from one run each, while the write path changed too.

| Change | Effect |
| --- | --- |
| gRPC tails get batches as they are stored (`123bf953`) | 121 MB/s in place of 310, by calculation |
| The Go client takes a tail of over 16 MiB/s off the leader, and splits it between two near followers, eight entries at a time (`67aa58db`) | With the lab's change below, the p99 of the delay fell to 1.85 s at 596,000 a second. The leader sent 140 MB/s. |
| It asks the near followers twenty times a second how far they are, and leaves one that lags (`856add95`) | 1.4 s at 1,073,000 a second. Tails then often sat on one connection, and the far one paused for half a second now and then. |
| A move needs no read barrier, windows start at 8 MiB, and a lone follower gets two connections | 184 ms at 1,092,000 JSON transfers a second, and the same at 462,000 random ones (`859bdfe3`). It was 348 ms with a region lost, and 639 ms in a flood, in which a follower fell 1.4 s behind. |

On one machine at a quarter of the peak, with nine validators, the p99 was 40 ms. One reader alone took 1.51 million records a second from a finished log, over TLS on a busy 32-core machine (`BenchmarkOneReader`, one run of three passes).

Two stripes were chosen over three because a striped tail is as late as its latest validator. Judging lag by the wait for the due stripe was dropped on paper: a follower that is steadily 600 ms late never keeps the merge waiting for long.

## A tail that never caught up

Twenty minutes into the first long run, the far reader's host withheld three or four of its cores for 20 s. It then got 70 to 90 MB/s, and later 35, of a log of over 110. Two things held it back.

- The bench gave any tail that was 2 s behind a new client, every 2 s.
- A few percent of its records came from the drive. After each such read, [the ration](questions-in-a-rush.md) spaced all turns by 5 ms, and had the replay wait until lookups had read as much. Lookups from memory never did.

Since `e4ac3387`, a replay takes what lookups leave, and waits only for another's turn. A follower whose syncs are quick also allows 2.5 times the ration, and doubles that each second once they have been quick for ten. These gains were not measured apart.

| One run each, at about a million a second | Before | After |
| --- | --- | --- |
| One machine, a reader that sleeps for 6 s, and 3% of reads made cold | 16 million behind after 11 s | Current in 7 s |
| Separate machines, three readers that sleep for 10 s | Not run | Current in 11, 14 and 24 s |

With the whole log in the page cache, the old build caught up too, which is why short runs had hidden it. A tail that is wholly beyond the cache still cannot gain beside a full disk, since payments go first.

Unpacking takes about 700 ns a record, and each stripe could keep only one page waiting. A current validator sends one entry to a page, so the stripes mostly took turns. Each may now keep a row (`047e2941`). In a test with simulated time, 320 pages of a millisecond took 242 ms before, and take at most 168 now. Real runs on a busy machine were too noisy to show it: the p99 was 352 and 40 ms before, and 117 and 67 after.

## A gap

The first version skipped records. A page's cursor jumped over the other stripe's batches if its own row of entries ended in a command, and the client resumed from there. The tests' logs held only batches. A region's return and consumers' cursors both showed it. The validator now ends a page at its last record, and the client goes by the records in any case (`adfc81bb`).

## A lighter lab

| Option for a part with no reader | Standing |
| --- | --- |
| Read nothing, and sum its acknowledgements | On paper. Each write that ended in doubt would need a lookup before its trim. |
| Filter by its gateways | On paper. A wallet's outboxes are in all parts, and filtered tails are not packed. |
| **Read only gateways and IDs, and sum the digests of what it sent** | Built. Such a machine received 28 MB/s, answers included, against 124 for a reader. |

The part still checks positions, duplicates, order and refusals itself. `merge` compares the sums with the readers' digests, and so names a stretch with changed bytes rather than a write.

The bench's memory grew by 0.3 MB a second in a run of ten minutes, which is about the size of that second's histograms. The checker keeps 48 bytes for each 1,024 records.
