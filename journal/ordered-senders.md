# Ordered senders at the peak

**Problem.** At the peak, two wallets send 85% of the load in order, from 48 outboxes. On separate machines at `dae8463a`, `peak` committed 420,000 writes a second and refused another 473,000 as `out_of_order`. One refusal wastes all that was sent behind it. The sender must then wait for its earlier writes to commit, so a lone one also empties the disks' queue. So it should hardly ever be refused.

## What each change gained

`client/pace` has the senders' rules. The Go client, the lab and `test/rush` all run that code, and the TypeScript client follows it. Each figure is from one run.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| The pace is divided among a gateway's outboxes (`a3d016a1`), with other changes to flow control | `out_of_order` a second in `peak`, on separate machines | 473,000 | 979 |
| A request's gap has the jitter of one write, and not of all its writes | The far region's p99 in the simulated peak, with one outbox for each wallet | 102 ms | 90 |
| A sender has at most 1.25 times its usual writes in flight | Refusals in the simulated peak's first second | 34,900 | 20,900 |
| A late commit passes for a thin line only if the line is loaded | A real outbox, with 230 KB records from 80 ms away, on a disk of 60 MiB/s | 16 MiB/s | 39 |
| After a refusal, it keeps under 0.8 times what was in flight | The same | 38 MiB/s | 46 |
| | One lab sender of 250 KB records from the far region, as a part of the disk | 75% | 94% |

With nearby constants the real outbox got 51 to 56 MiB/s, in no clear order. The last four changes, with other work, took `peak-json` on separate machines from 11,100 refusals a second to 480 (`2d997388` to `859bdfe3`).

The pace alone could not hold a lone sender. Each refusal left a hole in the queue, the leader took that for room, and its pace stood a third above the disk's rate. A limit on what is in flight acts before any report has travelled.

Far outboxes still got 2.4% less than near ones, so their IDs grew ever older among the newer ones. A validator now paces a gateway's older backlogs up to 15% faster. That has not been measured in a long run.

The first 8 s of every rush were also 8% slow, which was no fault of the senders. A checkpoint's steps were a sixteenth of the log's bytes, so newly registered gateways were saved only once the rush had begun. Outside a rush, steps now grow while they stay short. With that and the flow control of the same hour, a quarter of `peak` went from 115,300 a second at a p99 of 110 ms to 117,700 at 95.

## What failed

- **A window that starts small and follows what has committed,** in place of dividing the pace. Once the pace was divided it gained nothing: 112,600 against 113,200 a second at a quarter of `peak`. It was not committed.
- **Requests of 512, with rules made for 64.** Each write behind a failure counted it as its own attempt. An outbox that met busy lookups under a small bound then waited 6 s after each 56 writes, which the black box's drill found. In an outage, an outbox was refused 47,000 times a second, since each resent window used up only one of its detours. One failure now stands for its whole sequence.
- **Taking any commit that was 200 ms late for a thin line.** After one stall, every outbox would send one request at a time for eight round trips.

## One or two senders

Three validators in three regions, with modelled disks, 2.25 times their rate offered, and a rush of 6 s. These ran at `1e1178e9`, before the last two changes above.

| Senders | Payload, bytes | Batch | Region | Disk, MiB/s | Of the disk |
| --- | ---: | ---: | --- | ---: | ---: |
| 1, ordered | 1 | 4,096 | far | 5 | 91% |
| 1, ordered | 41 | 77 | near | 17 | 92% |
| 2 | 777 | 4,096 | far | 31 | 86% |
| 1, ordered | 5,000 | 1 | far | 31 | 93% |
| 1 | 9,000 | 1 | near | 3 | 94% |
| 2, ordered | 20,000 | 4,096 | home | 125 | 91% |
| 1 | 262,144 | 9 | far | 20 | 90% |

In `BenchmarkStages`, an ordered record takes 630 ns in the ingress and the leader, against 585. That leaves out its signature, which costs ten times as much either way.

## A real outbox

From 30 ms away, one filled 89% of a disk of 11 MiB/s. On a disk of 125 MiB/s it reached 117,000 a second, seven times its share at the peak. Its store's one goroutine is then full, and half of that is reads of the index of references and of payloads. Told a pace of 20,000, it kept 19,985. From 150 ms away it filled only 78% of the slow disk.

`BenchmarkSteady` shared four cores among the callers, the outbox and three validators:

| Build | Transfers a second |
| --- | --- |
| `c25eb83` | 18,600, 19,000, 19,100 and 20,700 |
| `17155729` | 19,200, 22,100, 23,100 and 23,400 |
| The same, with 100 transfers in each request | 57,200 and 58,400 |

That benchmark is bound by the cores. Of the outbox's own time, a single `PUT`'s HTTP takes 39%, its signature 34% and the store 9%. The [tenth that seemed lost](ids-from-names.md) is no more than these runs differ among themselves, and no cause was found.
