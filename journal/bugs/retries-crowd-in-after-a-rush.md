# Retries crowd in just after a rush

**Found** while the fixes were being timed.

**How it shows.** Run `month-end.yaml` on 32 quiet cores, with its phases cut to 10, 40 and 5 s. In the third second after the rush, the cluster refuses about 200,000 writes, where it had refused under 600 a second. The p99 is 0.7 to 0.9 s, and in the next two seconds only 14,000 to 22,000 writes a second commit, of 44,000. Up to 878 were answered `unknown`. No promise of safety broke.

It showed in 4 of 12 runs of `3f5b9a9`, and in 8 of 12 runs of three builds of 0.4.0. That is too few to say whether the fixes made it likelier. The bench calls those runs not valid, since its generator falls behind as well.

**Cause.** It was the leader's, and the clients and the generator only obeyed. As a rush ends, the demand falls for half a second while the pace catches up, and that passes for a lull. Some 1,500 gateways go on draining their outboxes at the pace, which is still steered, and they keep the disks full. Any hiccup then shows overload, and the rush "resumes".

That set the pace as for a new rush: to four times the rate of the gateways at the cut, or to the whole capacity if all the demand seemed to fit. That guess is harmless while nobody follows a pace. Here every gateway with an outbox followed it at once. In the model, a stall of 40 ms took the pace from 24 writes a second to over 1,300, and the attempts from 45,000 a second to 397,000. The smaller bursts of the runs that passed fit the fourfold rise.

**Fix.** A rush that resumes never raises a pace that was kept (`pace.start`).

**Test.** `TestAHiccupJustAfterARushBringsNoCrowd`, in the model. It had 46,118 refusals without the fix, and has 67.

The case that showed it most often is `month-end.yaml` cut to 10, 40 and 15 s, with `batch: 4096`. These are three alternating runs on 32 quiet cores.

| | `3f5b9a9` | With the fix |
| --- | --- | --- |
| Refusals a second after the rush | 47,719, 41,102 and 573 | 70, 72 and 59 |
| The p99 after the rush, ms | 614, 324 and 85 | 81, 83 and 82 |
| Goodput in the rush | 44,596, 44,815 and 44,866 | 44,824, 44,842 and 44,864 |
| Valid runs | 1 | 3 |

**Cost.** None was seen.
