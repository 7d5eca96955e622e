# A handover that turns no write away

**The problem.** In a rolling restart of nine validators in a rush, the worst second kept 40 to 70% of the rate, and writes could be left `unknown`. The seconds showed that a follower's stop cost little, and each handover a quarter of a second's commits. The leader stopped all credit, so every gateway was refused, waited about 150 ms, sent one write as a probe, and only then went on.

| Option | Verdict |
| --- | --- |
| Refuse, with a hint that ends when the successor is due | The probe still costs a commit's time, and every light gateway loses its first try. By calculation 12% of a second. Not built. |
| Park requests before admission | It blocks the goroutine that serves a round of HTTP writes, and the parked ones then meet the credit all at once. Not built. |
| Hand over with no drain, and have the old leader answer from the new one's commits | It saves no time on the disks, which are busy during the drain. Not built. |
| **Keep accepting on the last credit, send nothing, and give the unsent writes to the next session** | Chosen. The successor gets a whole window at once. |

A write is still forwarded only once, and the bound holds, since held writes move only if the new ceiling has room for them. A hold lasts one election timeout and three commits at most. With the timeout alone, a handover on slow disks refused 47 writes, and its drain of 150 ms left 17 unknown.

Three things had to come with it.

- **Ordered requests.** A held request continues a sequence that the successor has never seen, and so was refused as `out_of_order` after 250 ms. A drained leader knows that all which has passed has committed, and sends those offsets ahead of its request to take over. Without that, `TestAHandoverTurnsNoWriteAway` fails.
- **The last receipts** race the election to a far validator. A holding session therefore outlives its leader, until the next one opens.
- **An idle ingress** passed for drained before it had heard of the stop. The leader now waits for each to confirm that grant.

## Closing the ports

A request that was on its way when its stream or connection closed had no answer. No wait alone can rule that out, since clients come back to look.

- A gRPC stream already ended with `no_leader` only once all that it took had been answered. The clients and edges now count the rest as refused.
- HTTP has no such last word. The server stops listening, and closes each connection with its next answer. It closes the idle ones after 100 ms with no write, or a second. A client that picks an idle connection within a round trip of that still gets no answer, as at any idle timeout.

## Measured

`scenarios/rolling-restart.yaml` at a scale of 0.2, once each on a shared machine, with entries still passed along a tree. It restarts a validator every 0.7 s, so a second can hold two stops.

| | Before | Holding |
| --- | --- | --- |
| The worst second | 71% | 82% |
| Seconds unavailable | 5 | 0 |
| One handover, alone in its second | 76 to 80% | 89 to 93% |

The disks stand idle for about 60 ms: a vote and the first entry each take a sync and a round trip, and a grant and a Forward follow. Held writes wait 100 to 180 ms longer.

With bodies sent from their origins, and the new flow control, the worst second of that scenario kept 83%, and no write was `unknown`. With the restarts three seconds apart it kept 93%. An earlier run left 18 writes `unknown`: a leader that had started two seconds before answered `lookups_busy`, and ordered senders then had two attempts under way.

## Availability by fault

`scenarios/availability.yaml` at a scale of 0.15, once each and side by side on a shared machine. Cells give the longest gap, and the seconds unavailable.

| Fault | `744a7fa4` | `09abc516` |
| --- | --- | --- |
| The lead is moved | 109 ms, 1 | 42 ms, 0 |
| The leader is restarted | 123 ms, 1 | 50 ms, 0 |
| A follower is restarted, killed or wiped | 21 ms, 0 | 17 ms, 0 |
| The leader is killed | 98 ms, 1 | 117 ms, 1 |
| Its region is paused | 675 ms, 1 | 534 ms, 2 |
| All lose power for a second | 6.8 s, 11 | 7.0 s, **16, to the run's end** |

A kill also fails the writes of the second before it, which no fault is charged with. After the power cut both builds commit, and then fall again within seconds. At this scale a start reads as many bytes from a seventh of the disk, and [a later check](checks-of-0.7.0-faults.md#the-second-fall-after-a-power-cut) traced the fall to upkeep.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

In a handover the validators keep accepting writes, and hold them for the successor, so those wait a few round trips longer. If it takes over about half a second, or 1.5 s on slow disks, they are refused with `no_leader`.

On SIGTERM a validator refuses new writes, so that clients go to another, and hands over if it leads. It answers every write that it has accepted. It then closes each HTTP connection with its next answer, and the idle ones once writes have stopped coming, or after a second.
