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
| One thread for each validator | 145 and 126 s became 96 and 104, but the onset's p99 doubled. Not made the default |

The first three were kept because the fourth needs the first, and all remove messages or wake-ups that a profile showed.

## How long to gather

The ingress and the leader each collect writes for one message. They used to wait a 24th and a 12th of the commit delay, which at normal load is 0.4 and 0.8 ms. Each figure is one run of 10 s at normal load and 13 s of rush.

| The wait, for a commit delay d | p99 at normal load, ms | CPU, s |
| --- | --- | --- |
| d ÷ 24 and d ÷ 12 | 17.7 and 15.0 | 149 and 136 |
| **√(0.1 ms × d) and √(0.25 ms × d)** | 15.4 and 14.3 | 135 and 122 |
| √(0.25 ms × d) and √(0.5 ms × d) | 16.4 and 16.4 | 127 and 129 |

Waiting longer made answers no slower, because a write that misses a sync would have waited for the next one anyway.

## What is left

In a profile of all nine in a rush, system calls take 35% of the CPU, and half of that is writing each answer to its own socket. The scheduler takes 7%. No other function takes over 3%.
The last row of the first table shows the rest: a quarter goes to threads that wake each other and spin. That shrinks by itself as cores get busy.
