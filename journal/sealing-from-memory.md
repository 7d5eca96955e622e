# Sealing from memory

This is release 0.2.0. [A horizon for IDs](a-horizon-for-ids.md) says what is left of it.

## The problem

With 1 GiB of retention, a long month-end ran at 35,767 writes a second with a p99 of 451 ms. The leader handed over ten times for a stalled disk, and the log grew to 8.5 GiB. JSON transfers ran at 50,236, against 76,000 without a retention.
A rush sealed each record 640 MiB after its commit, by reading it back, in the hope that it was still in the page cache.

## The roofline

The reference disk moves 11.53 MB a second, and each sync takes 2 ms of that second. Before a trim, a record's log entry and its sealed ID must both have reached the disk. Nothing else must.

| | Random payloads | JSON transfers |
| --- | --- | --- |
| Log bytes and sealed bytes for a record | 239 + 24 | 125 + 24 |
| Records a second, if syncs were free | 43,900 | 77,400 |
| The same with 25 syncs of the log a second, about the fewest that a p99 of 110 ms allows | 41,700 | 73,500 |

## Where the disk's time goes now

A trial build counted each file's bytes and syncs on the modelled disk, in the steady state of a rush with random payloads.

| Use | KB a second | Syncs a second | Share of the disk's time |
| --- | --- | --- | --- |
| The log | 9,200 | 28 | 85.4% |
| Sealed runs | 950 | 4.7 | 9.2% |
| Derived runs, which only shorten a restart | 250 | 1.4 | 2.4% |
| Checkpoints, and syncs of the folder | under 1 | 2.2 | 0.4% |
| Reads and merges | 0 | 0 | 0 |
| Idle, between one sync and the next | | | 2.6% |

That is 38,500 to 38,900 records a second, or 93% of the roofline with syncs. The aim was 95%.

## What each change gained

Each figure is one run of three validators over gRPC on one 8-core machine, with 1 GiB of retention. It is the goodput from 90 to 150 s into the rush.

| Build | Random | JSON |
| --- | --- | --- |
| Before (`5cbf444`) | 30,228 | 46,354 |
| The lab's page cache drops the least recently used blocks (`8563431`) | 29,852 | 50,792 |
| Sealing from memory, at an even pace (`bdd3eb1`) | 37,805 | 64,011 |

The last row includes paying off what the first minute had left in memory. After that, a longer run with random payloads held 38,400 at a p99 of 94 to 97 ms.

**The page cache was a wrong guess.** It was direct-mapped, and we took that for the cause. With a kernel's policy, little changed. By arithmetic, reading 640 MiB behind the front needs twice that much cache, because each block that is read back stays in it a second time.

**Sealing from memory** is three changes that landed together, so their gains were not separated. Each has a case in `internal/protocol/upkeep/index_test.go` that fails on the old code.

- Entries are gathered as records commit, and wait in memory. A short rush still writes none, and a long one reads nothing back.
- The pace was 64 bytes a record while a run was written, and nothing between runs. It is now 28, plus 3 for each span that waits, so a short queue always remains and the load is even.
- Gathering was allowed twice the log's stored bytes, but counted the records' own bytes. JSON compresses by more than two, so gathering fell behind and left gaps to read back.

Larger runs in a rush (`dc66ed6`) save about 0.4 bytes a record, too little to measure. They are there so that a late retry has a quarter as many runs to search.

## The whole month-end

On nine separate machines, forty minutes with random payloads ran at 38,646 a second with a p99 of 111 ms, no handover, and a log of at most 1.13 GiB (`7b53e56`). The second minute was the worst, at 35,875, when the entries held in memory began to be written.

JSON ran at 61,018 with a p99 of 246 ms. That run says less than it should. Its hosts took up to 60% of some validators' CPU time, and the lab's proxy stuck after such a stall: its queue for connections stayed as old as the gateways' timeout, so 4,500 attempts a second timed out. `b394354` mends the proxy, and the run was not repeated.

In `retained-rush.yaml`, the runs without a retention were 3.6% slower than those with one. Their disks did no merges or reads, and were idle 5% of the time. We did not find out why.

## Options that lost

| Option | Gain | Why not |
| --- | --- | --- |
| Write a sealed run every 1.7 s, and no derived runs (`1320882`, removed in `4b36259`) | 39,200 against 38,800, in one run each. By the bytes it could be 2%. It took 110 s to settle, and ran at 38,400 until then. | It makes 2,000 runs an hour. Late retries must search them all, and the merges that 2,048 runs force cost 47 bytes a record, where this saves 6. |
| Large sealed runs, and no derived runs | 2.4%, on paper | A restart would replay up to 500 MB, which takes 45 s. |
| Pack sealed entries into bits | About 2.5 bytes of 24, or 1%, on paper | The digest and a UUIDv7's random bits are 17.25 bytes. The rest did not seem worth a second format of primary data. |
| `sync_file_range` in place of most syncs of a run | 1%, on paper | Where a file system ignores it, the last sync holds the disk for two seconds. |
| Seal nothing until trims need it | A tenth, until the retention is full | A whole retention is then read back cold. Measured on separate machines: 24,000 a second. It remains the rule for retentions that should outlast any rush. |

## What a power cut costs

The gathered entries are lost, up to two and a half million of them, and their records are read back cold when the trims reach them.
In one run with a cut to all three validators, commits resumed after 3.7 s. A minute later the rate fell to 20,000 to 30,000 a second for 150 s, and then recovered.
Those reads come in steps of about 192 KiB, where they had been up to 4 MiB, and caused no handover.
