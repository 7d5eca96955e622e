# The hot path

**Problem.** Once the leader's link was [out of the way](spreading-the-bytes.md), nine 8-core virtual machines stopped near 620,000 writes a second, with swings to 390,000.
CPU profiles, an execution trace and a log of slow turns, all taken under that load, gave the list below. [The figures of release 0.2.0](figures-of-0.2.0.md#batched-writes-on-nine-machines) show the result.

## Mended

Costs are from 4 s profiles of about 2.5 million writes. The machines' speed varied between runs, so they are rough.

| Found | Change | Before | After |
| --- | --- | --- | --- |
| The leader's loop was 77% busy, much of it in cache misses on the map of pending IDs | A table that fetches a whole batch's slots at once | 0.85 s | 0.25 s |
| Each record's length is read before the next can be found, so a batch missed the cache one record at a time | Touch the batch first | 0.61 s | 0.2 to 0.45 s |
| An ID in order was still hashed, and tested against a filter | Keep each gateway's highest ID across tables | 0.48 s | under 0.18 s |
| Sealing kept its one worker half busy, mostly in sorting | Deal entries out by gateway first | 0.88 s | 0.21 s |
| Every loop stalled for 20 to 120 ms, once in a million writes | Make the next ID table, and touch it, off the loop | 44 slow turns on the leader in 20 s | 2 to 10 |
| After a stall, an append over 8 MiB grew a new buffer, which made the next one larger | Keep up to 32 MiB | appends of 200 ms | rarer; not measured alone |
| The bench's gRPC reader copied and cleared each page | One buffer | a third of its time | gone |

The stalls were the surprise. We suspected the collector, but its pauses were under 1.5 ms. These machines give free memory back to their host, and the first touch of a
page is slow, so a fresh 12 MiB table was what stopped the loop.

The price is 12 MiB for the spare table, and 32 MiB more for a moment in each seal. One ID from a clock far ahead now costs its gateway the short cut until a restart,
where it used to be until the next table.

## Looked at, and left

| Suspect | What we saw |
| --- | --- |
| The collector | Under 1% of the CPU. A fixed heap of 700 MiB gave no gain. |
| The log writer | A sync takes 2 to 10 ms of a commit delay of 20 to 45 ms. The rename between syncs and the 4 MiB cap did not show. Overlapping appends with syncs was not tried. |
| The pacing of the index | It keeps up: under 35 MB is owed at the peak. Below the peak it rests until it is pressed, and owes up to 80 MB, with the log 0.9 GB over its retention. |
| Refusals | Offered 1,400,000 a second, a validator spends 2% of a core on admission, and 6% on synthetic signatures. |
| Raft copies each proposal | About 5% of the leader's loop. Reusing our own buffer would rely on a copy that the library's source marks for removal. |
| TCP's congestion control | CUBIC in place of BBR on the peer links was no better. |

## What is left

The disk is not yet the limit. The leader's loop takes about 0.9 µs a write, which would end at about 1,100,000 a second; a third of it is applying, which another goroutine could do.
Before that, delay is the limit. Flow control holds a write's wait near 100 ms, and a busy host or a slow path to any relay adds to every commit.

When an overload begins, the fair rate falls too far, and goodput dips by up to half for a second.
Between sites 80 ms apart the window and the fair rate wait for each other, and goodput grows by only 6% a second.

Ed25519 signatures were then checked one at a time. They are now checked [eight at a time](eight-signatures-at-a-time.md).

## What stops nine machines

Nine 8-core virtual machines commit 520,000 to 600,000 records of 250 bytes a second, which is a third of what their disks take. No core is saturated, and commits take 40 ms or more although syncs take a few. Four short trials on one set of machines, offered a million a second, found the cause. Each is one run of 12 s, read from the load generators' own lines.

| Trial | Result |
| --- | --- |
| As usual | About 510,000 a second |
| The data folders in memory | About 520,000, so it is not the disks |
| Payloads of 16 bytes, stored in 91 | About 880,000, so it is bytes and not writes. That is near the limit of the leader's loop |
| No Weir: every machine sends to the other eight | A median of 279 MB/s reaches each, and 159 MB/s the slowest |

At 520,000 a second every follower receives about 140 MB/s, and passes on nearly as much. Each follower waits for every relay, so the slowest machine's link sets the pace, and the delay is the queue at that link. The machines' traffic goes through tunnels in user space.
On a faster network the next limit is the leader's loop, at half the disks' rate.

## Measurements of 0.1.0

These were taken on the same kind of machines, and have not been repeated.

### Variations

One run each, unless there is a range.

| Change | Offered/s | Goodput/s | p99 ms | Limit |
| --- | --- | --- | --- | --- |
| HTTP batches, from 60 gateways (two runs) | 620,000 | ~616,000 | 90 in one; up to 122 in a second | |
| | 900,000 | ~550,000 to ~730,000 | 150 or more | As gRPC |
| Ed25519, with six load machines | 300,000 | 299,000 | 70 | |
| | 400,000 | 394,000 | 166 | Signature checks. Validators use 4 to 5 cores, and their other work waits behind those. |
| | 600,000 | 315,000 | 227 | |
| 3 validators (four runs) | 900,000 or more | 256,000 to ~720,000 | 160 to 210 | Probably single connections: each carries the whole log. |
| 5 validators (two runs) | 900,000 or more | 425,000 to 484,000 | 150 to 190 | The same |
| 15 validators, three of them beside the load | 900,000 | 558,000 | 137 | As nine |

With 3 validators, goodput fell steadily through three of the runs, once from 750,000 to 260,000. The cause is not known, and it did not come back in a later trial.

Batched throughput across distant sites has not been measured.

### A failed follower

| A follower, at 620,000 a second | The worst second of the next three |
| --- | --- |
| is killed | ~590,000, p99 102 ms |
| is frozen | ~550,000, p99 376 ms |

The writes in flight at that follower get an unknown outcome, as usual.

### One write on an idle cluster

`lone-write.yaml` (in `scenarios/` at `62ed64f`), timed by followers from arrival to answer, as the mean of `weir_ack_seconds`.

| Round trip | Sync | One sync, two round trips and 1 ms | Measured, by follower |
| --- | --- | --- | --- |
| 3.2 ms | 1.5 ms | 8.9 ms | 7.7, 8.2 and 9.2 ms |
| 30.8 ms | 1.4 ms | 64.0 ms | 62.8, 62.9, 63.9 and 64.1 ms |

A write that enters at the leader saves a round trip: 5.6 and 32.5 ms.

### Replay

One reader, with `replay.yaml` (in `scenarios/` at `62ed64f`), over 3 to 4 million records in the page cache.

| Reader | Records a second | Limit |
| --- | --- | --- |
| gRPC, on the validator's machine | 2,008,000 | |
| gRPC, on another | 854,000 | One connection, at about 230 MB/s |
| HTTP, on another | 572,000 | The same |
