# Wake-ups

**Problem.** A month-end cost the cluster about 200 µs of CPU for each commit, and the work itself explained under a third of that. A validator in a rush uses half a core, so its threads sleep between messages, and each message pays for a system call and a wake-up or two.

## The roofline for one commit

| Where | Work | µs |
| --- | --- | --- |
| The ingress | One read and one write of a socket for each request, and parsing. A rush has about 1.2 requests for each commit | [See the rounds](single-writes-in-rounds.md#the-roofline-for-the-ingress) |
| The leader | One lookup of the ID, and packing | About 1, or [4 with fields](split-payloads.md) |
| Each of nine validators | Decrypt 240 bytes, append them, index the ID and charge the gateway | About 1 (the index is [0.3](a-horizon-for-ids.md#cpu-and-memory)) |
| Between them | Some 32 messages for each entry, at 5 to 10 µs each with their wake-ups, shared by the entry's 180 writes | 1 to 2 |

These are estimates from profiles. They come to some 30 µs if no thread ever slept and no cache were shared.

## What was tried

Nine validators shared one quiet 32-core machine, with two threads each.

| Change | By itself |
| --- | --- |
| Sockets that do not wake the runtime's monitor (`54ed7e5`) | No measurable gain, since each sync woke it anyway |
| Send small messages from the loop (`9fc9ac4`) | No measurable gain |
| No empty append at each commit (`29909f4`) | No measurable gain |
| Give up the processor before a sync (`d5829c6`), with a third as many pulses (`8eb81d1`) | The monitor fell from 14% of the CPU to 5.6%, and context switches from 62,000 to 44,000 a second |
| Gather for the root of the commit delay (`e452ba3`) | 149 and 136 s of CPU became 135 and 122 |
| No spare thread for the disk (`effd83e`) | No loss on separate 4-core machines, so it went |
| One thread for each validator | 145 and 126 s became 96 and 104, but the onset's p99 doubled. See [below](#one-thread-while-one-is-enough) |

The first three were kept because the fourth needs the first, and all remove messages or wake-ups that a profile showed.

## How long to gather

The ingress and the leader each collect writes for one message. They used to wait a 24th and a 12th of the commit delay, which at normal load is 0.4 and 0.8 ms. Each figure is one run of 10 s at normal load and 13 s of rush.

| The wait, for a commit delay d | p99 at normal load, ms | CPU, s |
| --- | --- | --- |
| d ÷ 24 and d ÷ 12 | 17.7 and 15.0 | 149 and 136 |
| **√(0.1 ms × d) and √(0.25 ms × d)** | 15.4 and 14.3 | 135 and 122 |
| √(0.25 ms × d) and √(0.5 ms × d) | 16.4 and 16.4 | 127 and 129 |

Waiting longer made answers no slower, because a write that misses a sync would have waited for the next one anyway.

## One thread while one is enough

With all of the above, a commit still cost 0.62 of what it did in 0.2.0, and the aim was half. The profile was flat, but a follower made 4,600 context switches a second for 1,000 turns of its loop. Each time that one goroutine woke another, the runtime woke a second thread, which found nothing to do.

`internal/base/threads` looks at the process's CPU time every 20 ms. It sets `GOMAXPROCS` to 1 while the load is under 0.6 of a core, and back as soon as one look passes 0.8, or a large request is about to be checked. In a month-end the followers have one thread for 98% of the time. The leader keeps all of its own.

Each row adds to the one above it. The runs had 4 s of normal load and 17 s of rush, on a quiet 32-core machine. A cell is the median of three, with the worst in brackets. The CPU time includes the start, and the bench's last read of the whole log from each validator, which is about a tenth of it.

| Build | µs a commit | p99 in the rush, ms | p99 in the onset, ms | Refusal p99, ms |
| --- | --- | --- | --- | --- |
| 0.2.0 | 226 (249) | 92 (95) | 145 (176) | 6.7 (10.0) |
| All of the above (`c2920b0`) | 138 (144) | 83 (84) | 147 (166) | 7.4 (7.5) |
| **Threads follow the load** (`8b208e2`) | 116 (126) | 83 (83) | 135 (145) | 8.1 (9.6) |
| Fewer empty messages (`6246430`), and buckets fetched together (`8236b9e`) | 119 (124) | 83 (84) | 145 (160) | 8.4 (8.8) |
| **An entry gathers for an eighth of the commit delay, up to 8 ms** (`c821ab7`) | 113 (116) | 82 (84) | 114 (166) | 8.1 (8.4) |
| The rounds pause for up to 8 ms too; not kept | 114 (121) | 85 (85) | 121 (205) | 11.4 (12.2) |

- **Fewer messages gained nothing that these runs could show,** though a follower got 78 empty appends and 90 empty grants a second, and woke 100 times only to tick. We had expected a tenth. Only the cut in grants was kept, as it is two lines. The changed timing did expose [a split vote](simulation.md).
- **Each validator waited for memory at every record,** since it sleeps between turns and 35,000 gateways do not stay in its cache. A short loop that only reads them cut the charging of commits from 3.2% of a profile to 1.3%. The same for a reader (`6ecd9fe`) cut that wait from a quarter of a read's time to a tenth.
- **Letting the goroutine that reads a message run the loop's turn** was the other way to save the wake-ups. It was not built: every timer and every answer would still wake a second thread.

There are three prices. A change of `GOMAXPROCS` waits for a collection in progress, so a sudden load can have one thread for longer than 20 ms. A file call other than a sync that blocks [holds the one thread](assumptions.md) until the runtime's monitor notices. And a validator follows a change of its container's CPU limit only when it restarts.

On `d2ce9ef`, a minute of month-end costs 91.5 µs a commit, against 195.8 in 0.2.0. Two figures got worse between `5c7cbe0` and that build, and the single thread is a suspect for both, though neither was traced. With one to eight gateways over gRPC, refusals' p99 rose from 3 ms to between 6 and 11. And a frozen leader is replaced in 346 ms, where it took 227; followers wait longer for a leader that has lately been silent.

### On machines with two cores

Nine 2-core virtual machines with capped disks took only 28,000 writes a second, so we suspected the single thread. It was not the cause. Each figure is one rush of 20 s with Ed25519, except the first, which is the median of three of 30 s. The last column is from the load machines' logs, as those runs were stopped before their checks ended.

| Build | The host withholds 0.4 of the leader's cores | Another leader |
| --- | --- | --- |
| `d2ce9ef` | 28,083, at a p99 of 291 ms | About 32,800 |
| The same, always with two threads | 28,464, at 283 ms | About 30,000 |
| `c2920b0` | 10,401, at 991 ms | About 34,200 |

The first leader's machine was full: 0.6 of a core went to Weir, 0.4 to the network's tunnel, 0.45 to other work in the kernel, and 0.4 to the host.

## What is left

In a profile of all nine with one thread each, answers take 13% of the CPU and requests 7%, both nearly all in the kernel. Appends to the log take 9%, the runtime's monitor 7% and its scheduler 6%.
Over half of a request's receive is a bare TCP acknowledgement, which Linux sends for any answer that takes over 40 ms. The monitor polls every 20 µs after each file operation, and only a coarser timer for the whole process would slow it.

## A third less again was not reached

For 0.5.0 we aimed at a third less CPU than `c25eb83`, and ended about level. These builds alternated on a quiet 32-core machine, with 5 s of normal load and 60 s of rush.

| Build | CPU, s | Goodput | p99, ms | p99 at normal load, ms | Most memory, MiB |
| --- | --- | --- | --- | --- | --- |
| `c25eb83` | 313, 261, 257 | 44,245, 44,709, 44,732 | 84, 84, 83 | 45, 16, 15 | 209 |
| `9a33e8c8` | 277, 267, 258 | 44,664, 44,677, 44,750 | 83, 83, 84 | 17, 16, 22 | 280 |

Before the changes below, the nine sent these messages in one second of a rush. Each synced about 30 times, and the leader's loop turned 4,800 times.

| Kind | Sent | With one for each follower and sync |
| --- | --- | --- |
| Forwards | 1,800 | 240 |
| Outboxes' reports | 1,500 | |
| Raft's heartbeats and their answers, over half of them for reads | 1,390 | |
| Runs of entries | 1,370 | 240 |
| Pulses, on both lanes | 1,360 | |
| Grants | 1,090 | 240 |
| Acknowledgements and relays' receipts | 380 | 240 |

Each figure below is the median of three runs with 14 s of rush. Two clusters ran at once, on 16 cores each, and differences under 5% say little.

| Build | Cores at normal load | Cores in the rush | Goodput |
| --- | --- | --- | --- |
| `c25eb83` | 4.71 | 3.77 | 44,337 |
| Before | 5.09 | 3.94 | 44,553 |
| **New outboxes share messages** (`f3582117`) | 5.20 | 4.00 | 44,486 |
| And no timer for a Forward without writes; not kept | 5.07 | 4.09 | 44,521 |
| **And the look for lost files does not wake the monitor** (`fa77bccf`) | 4.61 | 3.96 | 44,511 |
| Those three, and entries gather for a fifth of the commit delay, up to 12 ms; not kept | 4.45 | 3.83 | 44,482 |
| Those three, and rounds pause for up to 6 ms; not kept | 4.59 | 3.96 | 44,466 |
| Those three, and appends during a sync wait for 512 KiB; not kept | 4.54 | 3.68 | 43,901 |

We again expected fewer messages and timers to gain a tenth, and again they showed nothing. The first change stays because it cuts a long run of new outboxes from about 35 messages a second on each link to 4. The one clear gain, 9% at normal load, came from a single read before each grant. The last row saves 7% in the rush, but costs 1.4% of the goodput.

The rounds are 32% of a profile, and 18 of those points are the kernel's receive and send for each request. The scheduler and the monitor are 15% together, so even with no wake-up at all the aim would need more.

## Memory that grew in a flood

One follower's live memory grew by 5 MB in every tenfold flood. A heap profile showed the ID index's next table, which was made when the present one was half full. Making it later only moved the step to another follower. It is now made at the start of a slow log's table (`9a33e8c8`), and growth is 0.4 to 1.2 MB. The price is that every validator holds those 5 MB, where half of them did. A change of table still takes more for a while.
