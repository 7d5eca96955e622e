# Past one sequencer

This is a plan on paper, and nothing in it was built. The costs are measured, and each links to its entry. **Every limit that is worked out from them, and every figure of an option, is an estimate.** The load is the peak's: JSON transfers, of which two wallets send 85%.

**We estimate that one sequencer ends at about 3,000,000 records a second as the code stands, on any hardware, and at 6,000,000 after a rewrite of its serial stages.** The most that we have measured is [2,493,669](peak-runs-of-0.7.0.md#where-does-the-time-go-now), with bundles, at a p99 of 176 ms. No user that we found needs more than two million, so we build none of this now.

## What fills, and when

Every validator receives, stores and indexes every record. So more validators share only the checking and packing, and each row below is about one machine.

| Resource | Measured | Estimated end, a second | Does hardware move it? |
| --- | --- | --- | --- |
| The disk, with a signature on each record | [About 102 bytes](where-the-time-goes.md#on-hosts-that-were-less-busy), at 131 MB/s | 1,290,000, of which 91% was reached | Yes |
| The disk, with bundles, while IDs are sealed | 46 bytes, [and 23](the-index-at-a-million.md#sealing-in-the-rush) | 1,900,000 | Yes |
| The leader's 8 cores, with bundles | [6.7 cores](where-the-time-goes.md#with-the-law-for-the-wait-on-very-busy-hosts) at 2,317,119, or 2.9 µs a record with the kernel and the refusals | 2,800,000 | Yes |
| The disk, with bundles | 46 bytes | 2,850,000 | Yes |
| **One goroutine each: the leader's loop, the writer, the applier and upkeep** | [250 to 330 ns](what-is-full-at-two-million.md#the-roofline) a record | **3,000,000 to 4,000,000** | Only by a faster core |
| Eight workers that replay the log | [2.4 to 2.9 million](readers-at-two-million.md) a second | The same | With replicas |
| The archive's one uploader | [3.6 million](what-each-record-costs-a-validator.md#workers) a second, to a folder | The same | Little |
| A validator's link | [About 360 MB/s](where-the-time-goes.md#the-table-for-run-e), for twice the stored bytes | 3,900,000 | Yes |
| One tail | [5.4 to 5.7 million](readers-at-two-million.md) a second | The same | Little |

A stage that is always busy has a long queue. If each may be busy for four fifths of the time, the serial stages end at 2,400,000 to 3,200,000. That agrees with the best run, but does not prove that they were its limit, since the disks were nearly nine tenths full too.

Two things follow.

1. **Ordering is not what ends first.** The leader already sends only the order of whole batches, and its loop has an estimated floor of [35 ns](the-write-path-in-stages.md#nanoseconds-for-each-record) a record. What ends is that one machine stores and indexes everything.
2. **The wait is missed long before the rate.** With bundles the p99 passed 100 ms in every rush, mostly on links between hosts that withheld cores. None of the options below shortens that, and the third lengthens it.

Storage may end a deployment sooner than any rate. Three million a second for a whole day is 12 TB at each validator.

## The options

| Option | Estimated end, a second | One order | Cost |
| --- | --- | --- | --- |
| 1. Larger machines | 3,000,000 | Kept | No code |
| 2. Split the serial stages | 6,000,000 | Kept | New code, and perhaps a new layout of the index |
| 3. Partitions under one order | 2,000,000 for each partition | Kept | 15 to 25 ms more, and new formats |
| 4. Separate logs | 2,000,000 for each log | Lost | No code, but more work for readers |

[Erasure coding](declined-levers.md) and [fewer copies](placement.md) stay declined. The first breaks the promise that a majority has each write, and the second gained a tenth. Neither spares the applier or upkeep.

### 1. Larger machines

Three million with bundles and sealing is 207 MB/s, so it needs a disk of 250 MiB/s. The leader needs 8.7 cores, so give it 16 that are its own. With a signature on each record it is 375 MB/s. The checks then take 9.1 µs each, or three cores at each of nine validators.

### 2. Split the serial stages

The [estimated floors](the-write-path-in-stages.md#nanoseconds-for-each-record) are 130 ns for the writer, 75 for the applier and 100 for upkeep. The writer's allows 7,700,000 a second, or about six million at four fifths.

- **The applier and upkeep** can split by a hash of the ID, since no two IDs depend on each other. Four parts would each have 1,300 ns for a record at three million.
- **The writer** spends its time in the kernel, on fresh pages. It needs files that are used again, or direct writes. The judging of a torn tail relies on a file's size, so that is the risky part.
- **The leader's loop** must handle only whole batches, with no pass over their records.

Six million is 276 MB/s to each disk, or 414 with sealing, and 550 MB/s out of each link. All else that a follower does takes [about 1.2 µs](the-write-path-in-stages.md#nanoseconds-for-each-record) a record, which is seven cores. One tail and the archive would end first, so both need stripes. This doubles the rate once, and then the same limit is back.

### 3. Partitions under one order

Each *partition* is a Raft group like today's cluster, with its own gateways. A small further group commits *cuts*, each of which lists every partition's committed end. Records get their positions from the cuts, in the order of the partitions. A write is acknowledged once a cut covers it.

- **The sequencer no longer sees records.** With 16 partitions and a cut every 2 ms, it takes 8,000 reports and stores 64 kB a second, at any rate of writes.
- **Most rules stay inside one partition.** IDs, voids, legs, deadlines, ordered requests and shares all belong to one gateway.
- **A write waits for one more commit.** That is a round trip of 10 ms to the near region, a sync of about 5, half a cut's interval, and the way to the sequencer. The far region's p99 was already 111 ms in the best run.
- **A stalled partition holds up no other,** since a cut takes only what has committed. But a reader of the whole log needs them all.
- **Ten million a second is five partitions,** or 45 validators. No one reader could follow that, so the whole order would serve only to compare positions.

**The hard part is the wallets.** One sends 42.5% of the load, so partitions by gateway gain at most 1 ÷ 0.425, or 2.4 times. To go further, a wallet must use several gateways' names, or be split by a hash of its IDs. Its order would then hold only within a partition, and a bundle could not span two.

The other hard part is recovery. A restore must bring every partition back to one cut, and one partition's lost majority leaves gaps in everyone's positions. Epochs, cursors, trims and the proofs of disks would all have to be designed again. Those are where most of our bugs have been.

### 4. Separate logs

An operator can do this today: give each wallet a cluster, and everyone else a third. That has the same factor of 2.4, with no longer wait and no shared failure. There is no order between the logs, so a reader that checks funds must make one, and store a cursor for each. A gateway can move only after its outboxes have emptied, and its repeats must go to the old log for as long as that remembers IDs.

## What we would do

1. Measure the peak with bundles on dedicated cores and faster disks. That costs no code, and tests the estimate of three million. If the serial stages are not full there, this plan is wrong.
2. If a user needs up to twice that, split the applier and upkeep first, and the writer last.
3. Beyond that, ask whether the user needs one order across wallets. If not, use separate logs. Build partitions only if so.
