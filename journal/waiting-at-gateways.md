# Counting what waits at the gateways

**Problem.** With 45,000 writes waiting in outboxes, the status page read "Backlog 87" and "Nothing is being refused". A gateway that keeps to its pace is seldom refused, so "refused most" ranked noise: in a month-end rush it listed ten small gateways at one refusal a second.

## The design

Only this design was built. The others were ruled out by argument, and have no numbers.

**The report is a header, and a pair of gRPC fields.** Release 0.1.0 rejects unknown JSON fields, and ignores both of these. Signing the report would have put it into the log, or cost a second signature.

**Only a write that is new in the log vouches for its report.** The first plan was to trust any verified write. But every reader of the log has signed records, and a resent one verifies. Waiting for the receipt also keeps the report out of the ingress's work on a refusal.
The price is that a gateway which is paused, or a cluster that is out, yields no reports.

**Every validator holds every gateway's latest report.** Proxies scatter a gateway's requests, so adding up validators' own tables would count it up to nine times. Sending reports to the leader alone would take fewer bytes, but the table would be lost at each election, and asking for one gateway would need a request between validators.
Each validator sends its news to all, at most 2,048 rows every 250 ms. A report of zero is news only if the row was not zero, so normal load sends almost nothing. A zero can overtake the report before it by way of another validator, so it is sent after all when that older report turns up.

**A dense table, and no sketch.** A row for each registered gateway takes 32 bytes at most, which is small beside the registry, and any gateway can be shown exactly.
Adding up a million rows at once held the loop for 24 ms, so it is now done in steps of 16,384 rows, of 0.5 ms each.

**A lie cannot be told from a large outbox.** A cap on one gateway's part would also cut the true tail of a rush, in which the largest gateway holds nearly everything. So every figure is given twice, with and without the largest, and the page says when one gateway is over half. Two liars together spoil both figures, and then head the list.

**The time to clear is a straight line through the last 8 seconds.** A gateway that empties leaves its share to the others, so the total falls at capacity less arrivals until the end. The span must be under 10 s, to forget the rush in time.

## Measured

`weir bench scenarios/month-end.yaml --scale S` prints both errors. These are single runs on a machine that other work kept busy, so they are not speeds. They are from before the fix in the next section. The count was judged while the outboxes held a quarter of their peak or more.

| Run | Count's error, median and worst | Estimate, and the real time | Goodput in the 8 s before the estimate, and after |
| --- | --- | --- | --- |
| 0.15, earlier controller | 0.1%, 4.7% | 153 s, 161 s (4.7%) | 6,364, 6,275 |
| 0.1, seed 2, earlier controller | 0.1%, 4.7% | 151 s, 177 s (14.5%) | 4,350, 4,052 |
| 0.15, 2525c5e, four times as many runnable threads as cores | 0.1%, 18.7% | 222 s, 195 s (13.9%) | 5,843, 6,089 |
| 0.1 over gRPC with a 20 s rush, earlier controller | 0.4%, 13.8% | 49 s, 70 s (30.4%) | not kept |
| The same at 2525c5e, beside the third run | 0.5%, 34.1% | 62 s, 89 s (30.3%) | 3,961, 3,504 |
| 0.1, 1a5f8b7, three times as many runnable threads as cores | 0.2%, 17.6% | 147 s, 167 s (12.3%) | 4,355, 4,116 |
| The gRPC case at 1a5f8b7, beside that run | 0.6%, 36.5% | 41 s, 68 s (38.8%) | 4,339, 3,641 |

The estimate's errors follow changes in goodput. The backlog falls by the difference of two rates, so a change of 10% in goodput moves the time by about 30%. In both gRPC runs whose figures were kept, goodput sank as fewer gateways were left, and the cause was not found.

## Why the count was low early in a rush

In those runs the count was more than 10% low for the first 8 to 29 s. The first guess was that reports arrive late, but they are about 0.4 s old. The heaviest gateways were committing almost nothing.

The model of a rush showed why. As the fair rate falls at the onset, a heavy gateway's bucket becomes a large debt, which is capped at two depths. But the cap was applied only where the gateway was next judged.
The other eight validators kept the whole debt, and the gateway's next commit dated it anew. So the gateway waited it out once at each validator, for about 2.5 s each time. Every validator now applies the cap when it charges a commit (`cca7a39`).
In the model, the error 5 to 7 s into a rush fell from 9 to 11% to 3 to 5%. Shrinking the debt along with the bucket's depth was also tried, and gained about a second, which was not worth another rule.

That change made `TestBurstsLeaveTheDiskBusyInARush` fail. Over 16 seeds, its light gateways missed 0.95 in five runs before the change and in nine after, so it had been passing by luck.
The fair rate is frozen during a burst and rose freely in the lull after it, until a burst overflowed. It now rises at 0.4 of its speed for a second after a burst (`6f3d156`), and the worst of the 16 seeds has 0.976.
At 0.5 the worst was 0.956. At 0.25 it was 0.988, but goodput fell by 2.4%.

What is left is one pause of some seconds at the onset, in which the heaviest gateways cannot report. Taking reports from refused writes would let anybody spoil any row, and would not help during a pause. [Check-ins](bugs/status-undercounts-as-a-rush-begins.md) later closed that gap.
The bench now judges the count from a tenth of the peak, not a quarter. [The figures at full size](#at-full-size) are below.

In a browser, the page said "growing" for six seconds after a rush, beside a count that was falling. A trend now starts from the count's last turn.

## What the reports cost

In four pairs of alternating runs, goodput was 6,375 to 6,436 with reports and 6,407 to 6,430 without. A refusal's p99 was 5.2 to 7.1 ms with them and 3.7 to 7.9 ms without.
On a busy machine a refusal's CPU time had seemed the same too. On a quiet one, the header adds 0.8 to 1.6 µs to its 22, in each of five pairs of runs.

## At full size

`weir bench scenarios/month-end.yaml` compares the status with its own count. The first three rows are from one run at full size, on a 32-core virtual machine, in which 3 million writes came to wait. Flow control has changed since.
The others are medians of four pairs of alternating runs on an 8-core one, at `--scale 0.15` with a rush of 20 s, with and without [`no_reports`](../docs/scenarios.md).

| Figure | Result |
| --- | --- |
| The count's error, from the sixth second of the rush on | 0.1% at the median, and 9.6% at worst |
| How low it read after each of the first five seconds | 88%, 67%, 62%, 42% and 26% |
| The time to clear, given 10 s after the rush | 183 s, against a real 178 s |
| Goodput in the rush | 6,420 with reports, and 6,419 without |
| The validators' CPU time | 110 s with reports, and 109 s without |

A refusal over HTTP takes 23.4 µs with a report and 22.1 µs without, and makes one allocation either way. Those are medians of five alternating runs of `go test ./internal/frontend/httpapi -run '^$' -bench Refusal`, on the 8-core machine.
