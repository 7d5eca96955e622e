# Credit follows the slowest stage

**Problem.** Release 0.4.0 took 534,000 writes a second when offered 700,000, and 356,000 when offered 2,250,000. Its controller measured only the disks and the wait of single requests for a core, so every other queue grew unseen. It was also tuned for thousands of small gateways on one site. Two wallets left a third of the disk idle.

## A few heavy senders

Each outbox was told its whole gateway's pace, and the cut refused batches by chance. The pace is now divided among the outboxes. It moves gently where a few gateways follow it at once, and credit alone limits those that ignore it.

A wait of 59 ms cannot fit 100 ms from 30 ms away. In a rush it now falls to about 35 ms over such a distance, and to 30 on fast disks. A load that fits keeps the whole wait, so a pause refuses nothing. In the model, wallets then use 92% of the peak's disks at a far p99 of 94 ms. These parts were not measured apart.

## The other stages

- **Links, the loop and the applier.** Each grant says how many writes the leader has taken in, so an ingress knows the age of its oldest one that has not been. While that stands at 23 ms for half the demand, commits set the capacity.
- **Signature checks.** Their queue was bounded by a count that assumed idle cores. It is now bounded by a forecast wait, and refuses heavy gateways first. Writes being checked count against the credit, so none is refused after its check has been paid for.

## Noise is not a queue

The shorter wait first cut `peak-flood` on separate machines from 888,000 a second to 596,000, with nothing full. Busy hosts added about 20 ms to each commit at any load, which passed for most of the queue. The estimate of capacity then had nothing to push it up, and wandered.

Validators already report how long their disks take. The leader now counts the rest of the delay apart (`flow/disks.go`). The figures are the disks' use in a model of such hosts.

| Step | Flooding wallets | Ordered wallets |
| --- | --- | --- |
| As it was | 69% | 51% |
| The wait grows with that delay | 82% | 58% |
| And capacity is tried higher while the delay is short and lies elsewhere | 87% | 79% |

A later trace showed a delay elsewhere that did grow with the load. So the wait grows only as far as the pulses' round trip is noisy too.

The reports also make most dips needless. On stalling disks, each had cut commits by half for 0.2 s, and three in a row took the noise for syncs of 17 ms. That set the wait to 120 ms.

Two things were dropped. Letting capacity fall during any long burst broke the tests of bursts, so only capped disks allow it. Mending a short queue faster sped up a noisy onset, and cost goodput behind a slow link.

## Floods

This is `peak-flood` scaled down, with only the wallets beyond 2.25 times. Each cell is the goodput of 6 or 7 s on one shared machine, and the first of each row includes the onset, except for the cores.

| The limit | 2.25 times | 5 times | 10 times |
| --- | --- | --- | --- |
| Disks, at 0.12 of the scale | 126,000 | 130,000 | 132,000 |
| 100 Mbit/s between regions | 61,000 | 76,000 | 67,000 |
| The same, once a full link stops capacity being tried far higher | 85,000 | 104,000 | 93,000 |
| Three validators on one core each, which took 166,000 at best | 146,000 | 97,000 | 98,000 |

The cores miss the aim of 90%. By the last cell, a refused write takes about 0.9 µs in all, TLS included, where an accepted one takes 18. The aim needs 0.2 µs. That does not explain the whole fall at five times, which a [later trace](queues-of-fast-disks.md#floods-of-the-cores) looked into.

## What it costs elsewhere

Month-end ran three times in turn with each release's validators, on a quiet 32-core machine, with 8 s of normal load before its rush. Release 0.4.0 gave 44,285, 44,714 and 44,730 a second, and `28b56cb6` gave 44,698, 44,732 and 44,761. Every p99 was 83 or 84 ms. The validators' median CPU time was 281 s before, and 294 s after.

In 60 unseen environments of the model, the median goodput and p99 were unchanged. One lost 7% of its goodput, three had a p99 longer by a third or more, and two with over half a million gateways served fewer light ones at the first try.
