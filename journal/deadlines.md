# Deadlines rest on floors in the log

## The problem

An instant payment needs a yes or a no in about 10 s, and a no must never turn into a payment. The only no was a void, and voids are paced like payments. In a trial as a new user, a bank with a share of three writes a second offered 20. Its whole share went on voids, and 563 of 600 payments had no answer at 10 s.

## The options

| Option | Why not |
| --- | --- |
| A signed `expires` in each write | It adds bytes to every record, and a format for readers. It also says nothing final: two attempts can state different times. |
| Voids that take no share | Six in seven of that bank's records would be voids, on a disk that is the limit. |
| One clock in the log, behind which nothing commits | It could not go back. After clocks had been a year ahead, every payment would expire until a new epoch. |
| One floor for each gateway, at the highest ID that it has asked about | It recovers if only the validators' clocks were wrong. But a gateway often shares their time server, and one ID of next year would then stop it for a year. |
| **Up to six spans of floors for each gateway** | Chosen. Times within a minute are joined. A seventh span closes the shortest of the three oldest gaps. |

Closing the oldest gap fails after a long spell with sparse expiries, and closing the shortest fails after a jump of an hour. `TestFloorsFromFastClocksLeaveThePresentOpen` has both.

Floors rise up to 20 times a second, so they are a table of their own, and no page of gateways is copied. The table is in the checkpoint, which is why 50,000 gateways is the limit. A gateway with no deadline costs the ingress and the leader one test of a nil pointer for each request or run, while no gateway has one.

## What changed from the first design

- **The question rides on a check-in.** The plan was one signed lookup for each ID. That is six signature checks and six read barriers for each payment that the bank gets through. A check-in takes 4,096 IDs, and already tells the time.
- **`late` follows the signature check, and only for an ID that is surely new.** Refused before admission, a late repeat of a paid write would never hear its position. Every client would then need its own comparison of payloads, legs and trimmed records. Asking the index before the check would tell a forger which IDs exist. Late writes count as forgeries for the fair rate, and take no share.
- **There is one look, and not two.** The validator reads the floor, and then the index. That is right with no barrier at all, and the simulation passes none.
- **A growth keeps the floors,** since it loses nothing.
- **The start after a restore can be corrected.** Clocks are most often wrong on new hosts. A start that is a year ahead would turn deadlines off for a year, so the leader lowers it once it lies in the future.

## Senders

Oldest first, a gateway that is over its share makes every payment wait 9 s, and pays no more for it. So callers wait for the pace in the order of their newest ID, and the outbox gives each batch a call of its own.

An expired row is a cancelled one with a flag, so the store's version stays, and an older program gives a true answer for it.

## Figures

These are from a crowded 32-core machine, with a deadline of 10 s.

A bank offered seven times its share for 30 s, through an outbox, beside 40 gateways that sent all they could (`BenchmarkABankOffersSevenTimesItsShare`). It was paid at 99% of its share, in 85 ms at the median, and 99.9% of its payments had their answer in 10.6 s.

In the bench, 1,000 gateways offered seven times what three validators with disks of 1 MiB/s could take.

| Floors in a command | Goodput | Verdict, p99.9 |
| --- | --- | --- |
| No deadline | 4,082 | None: the backlog only grew |
| A message of 19 bytes for each gateway | 3,767 | 11.1 s |
| Three differences, of about 5 bytes | 4,029 | 11.0 s |

I had guessed that the cost would be in the signature checks. It was the disk: a gateway with a share of four payments a second raised its floor two or three times a second. The same change stopped charging questions that memory answers to the budget for lookups. Those runs asked every 400 ms, which left no room under 11 s, so gateways now ask every 300 ms.

`scenarios/instant-rush.yaml`, with its rush cut to 12 s, ran three times each way on an idle 32-core machine. With deadlines, 10,000 gateways had a goodput of 43,383 to 44,230, against 45,074 to 45,310 with none, and 304,000 payments expired each second. The medians differ by 2.6%, and the worst pair by 3.8%. **The p99.9 of a verdict was 11.7 to 11.8 s, which misses the aim of 11.** The p99 of an acknowledgement rose from 85 ms to between 103 and 184. The bench has only 4,096 questions open at once, which may explain the miss. A question also waits for two read barriers and up to two commands, and the first barrier could go.

With 12,000 open, the bench fell behind in all three runs, which are therefore not valid. Goodput was 8,195, 26,282 and 31,483, against 45,078 to 45,279 with no deadline, and the p99.9 of a verdict was 11.5 to 13.2 s. The host withheld cores in the two worst. Every answer was right. So the bench has 4,096 again, and the aim is still missed. Even with no cap a verdict waits for the gateway's last question and then its own, so the next step is a shorter question: a validator sends its next command only when the last has ended, or after 250 ms.

## What the simulations found

The whole product's simulation stalled in 3 of its first 60 seeds. gRPC took no question over 4 KiB, which is 220 IDs, and the conformance test had asked about 200.

Each rule was then left out in turn:

| Left out | Fails |
| --- | --- |
| The leader's test of each payment | `TestDeadlinesAmidFaults`: a payment follows its floor |
| A floor counts from its proposal | `TestNoPaymentFollowsAFloorThatHasOnlyBeenProposed` |
| `expired` needs a floor | `TestDeadlinesAmidFaults`: an expired ID is paid |
| The look behind the floor | The same |
| `too_old` goes first | The same |
| Spans, in place of one floor | `TestPaymentsGoOnAfterEveryClockWasAYearAhead` |
| A restore clears the floors, and exempts older IDs | `TestARestoreExemptsWhatItMayHaveUndone` |
| The outbox's voids after a restore | The whole product's `TestSeeds` |
| The newest go first | `TestAGatewayOverItsSharePaysItsNewestAndExpiresTheRest`: 10 are paid at once, of about 300 |

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Senders stop sending a payment in its last second, or the last fifth of a shorter deadline, and ask for the final word once it is overdue.

After a restore, deadlines apply only to IDs that are dated after the keys were confirmed. If no gateway had a deadline then, that time is when the first gets one. A growth changes nothing.

- An outbox sends again what it had paid. For what it had called `expired` and has not pruned, and for any other overdue transfer, it sends a void in its turn. Those take the gateway's share, and the transfer is `cancelling` meanwhile. Another outbox may call it `cancelled`. So if an outbox is away for its turn, one that holds the same transfers can cancel its undone payments, which it then reports.
- A client or `weir write` sends whatever you give it. **So do not send an expired payment again after a restore,** as by repeating its job. If another program may still hold it, send a void.
- An undone payment whose ID is dated after that time can expire, as when its own clock was ahead or the validators' are behind. The outbox then lists it as `lost`. So check the validators' clocks before you confirm the keys.

The validators go by the time that a majority of their clocks have reached, and believe a jump only after a minute. Clocks that are ahead then expire payments too soon, and clocks that are behind order them too late. Neither makes an `expired` untrue.

That is because the answer rests on a *floor* in the log, behind which no leader orders a payment with such a time. A floor covers only the times of IDs that the gateway itself asked about, and the gaps between them, and outlasts a change of the deadline. So payments go on as soon as the clocks are right again. If the gateway's clock was ahead too, its payments will expire once more when that time truly comes, for as long as the fault had lasted.
