# Leaving a starved host

**The problem.** In [one JSON peak](where-the-time-goes.md#with-the-speed-work-of-070), a validator whose host withheld 1.8 cores kept its gateways. Its region's p99 was 143 ms, where the others had 80 and 95.

| Option | Verdict |
| --- | --- |
| Answer without the local disk and applier | Answers already go by the leader's receipt. The wait is in the starved host's own cores and network. |
| Refuse, as a congested link does | Every client and proxy would move. But a slow validator is no reason to refuse, least of all a gateway that knows no other. Not built. |
| Cut its credit | That refuses too, and `over_capacity` moves nobody. Not built. |
| Let each client time its endpoints | A light gateway has too few answers to see a tail. Not built. |
| **A commit says `slow`** | Chosen. It refuses nothing, and a client that ignores it is no worse off. |

Each validator tells the others the mean of its writes' longest waits in each tenth of a second. Only the slowest of a region says `slow`, and only by a clear margin, so a stall of the whole cluster moves nobody. So does one whose log is a second behind, if two neighbours can stand in. A client then prefers any endpoint that is as near, for a rest that doubles up to 30 s. An edge does that for its gateways. Behind another proxy nothing moves.

The bench's senders on one machine share what they learn, where each real gateway would pay for one slow answer.

## What it gains

`scenarios/one-starved-host.yaml` stops one near validator for a quarter of the time. These are three runs each in turn on an idle machine, of the first form, with the same goodput.

| p99 in the rush, ms | `0f98b8de` | With the advice |
| --- | --- | --- |
| The near region | 101, 111, 97 | 95, 90, 90 |
| The far region | 112, 119, 108 | 112, 109, 109 |

That is about 10 ms for the starved host's region, and nothing for the worst, whose wait there is distance and full disks.

## What separate machines showed

Starved validators did lose nearly all their writes. The hosts were too busy, and too unlike, to say what that gained. But those runs showed four faults, whose mends have not been timed.

| Fault | Mend |
| --- | --- |
| Rests outlasted the advice, so two of three were avoided, and the last sent 260 MB/s. | A client avoids one at a time, and changes that at most once a second. |
| The leader's own writes have the shortest way, so its neighbours looked slow, and it got their gateways. | No follower compares itself with the leader. |
| A calm validator sat idle for a whole rush. One that was left in the onset's stall kept that wait as its figure. | With no writes, the figure follows its neighbours'. |
| With bundles, the leader's loop was 62% busy, and messages waited 2 ms for it, against 0.1 to 0.3 at most followers. Up to half of its cores went to its own gateways. | In a rush, a leader whose loop is 0.6 ms late says `slow`, unless a neighbour does. Otherwise one validator would take a third of all writes. It does not where checks are the limit, or among under seven voters. |

That last rule takes the place of moving the lead to a calm host, for which we found no sound rule: a leader's own work makes its host look busy.

## What it does not explain

- **Tails.** In three JSON peaks whose tails were 0.8 to 1.3 s behind, no follower was more than 250,000 records behind, and most were within 100,000. The delay grew only while over 1,120,000 committed a second, so the limit was the reader's.
- **The start of a rush.** The onset's queue lasts into the rush's first two or three seconds, whose p99 was 130 to 330 ms. Later seconds had 82 to 130.
- **The far region.** Its writes take 30 ms to reach the leader and be answered, and the leader needs 10 more for a majority. If followers acknowledged to the origin, 30 ms would cover both. But each ingress would then have to judge commits, with all the rules of proved disks and changing members, and every sync would cost eight messages. It was not built.
