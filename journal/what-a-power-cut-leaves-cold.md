# What a power cut leaves cold

**The problem.** Four known stalls followed a power cut, and a start with five million gateways took 30 s. All come from reading back what memory held. We logged each step of upkeep and each refused lookup after a cut in a rush, to see which of those reads were needed, and which were only in the way.

## What was in the way

Upkeep knew two states, a rush and spare time. After a cut, writes that wait for the index leave the disk idle, so it passed for spare. The reads that they waited for were then paced as if nobody did, and shared their turns with the scrub.

| Change | By itself |
| --- | --- |
| A leader reads back the IDs that lookups wait for in steps of 25 ms, with no rests or turns. In a rush it does so while its log keeps up. | In upkeep's test rig, 125,000 IDs are back within twice the 2.6 s that the disk needs. In that time the old pace reached 23,000, or 10,000 in a rush. |
| The scrub and the index of times wait until the ID index is back in memory. | Not timed alone. |
| An ingress's search for a resend has nothing read back. | One follower in three that we traced had spent 3 s of its disk on that. |
| A cold read begins only if it can end within its validator's turn, and a stall of commits no longer passes for quiet. | With the two above, the p99 from 10 s after a cut fell from 260 ms to 60 and 29, on disks of 1.8 MiB/s. |
| The times of trimmed records, which the cut has lost, are read in an eighth of the disk's time. Every validator had spent half on them, all at once. | In the seconds of the first trim, a small peak kept 52 to 80% of its rate in two runs, and 25 to 62% in three before. |
| A catch-up's sync holds what the disk's gauge says will take 250 ms, or ten bare syncs, from 512 KiB to 4 MiB. | With a follower catching up at 2 MiB/s, a leader came after 3 s in two runs, and had come after 11 and 15. |
| Pages of gateways are decoded while the next are read. | Five million load from memory in 1.2 s, where they took 2.3. |

These are single runs on a crowded machine. [An earlier limit on syncs](bugs/one-slow-moment-shrinks-a-followers-syncs-for-good.md) remembered a slow moment for ever. This one is a function of the gauge, and has no memory.

## What must be read

| What | Bytes | The least time | Could it be less? |
| --- | --- | --- | --- |
| The log since the last checkpoint and flush | About 2 s of the rush | 2 s | Only by more syncs in every rush. |
| IDs that [a rush held in memory](a-horizon-for-ids.md#the-derived-index-in-a-rush), as far back as a gateway's outboxes have drifted apart | In the traced run, 9 MB of log at the leader | 2.6 s of its 3.6 MiB/s, which the log needs too. Those gateways wait meanwhile. | By writing them, for 5% of the peak's goodput. Only the first 13 million of a rush are held. |
| The same for late resends | Up to 13 million records | [20 s in the script](bugs/resends-wait-after-a-power-cut.md) | No, since each also needs a cold page of the log. |
| The index of random IDs | 6 bytes each | 6 to 8 s in [the script](bugs/random-ids-are-refused-after-a-power-cut.md), which allows 2 | A stored filter that is sharp enough takes 4 bytes each. |
| The gateways | 61 bytes each, or 305 MiB for five million | 28 s at 11 MiB/s, and 2.4 s at 125. Their names then take 1.1 s to index. | Keys alone are 32 bytes that do not compress, so by half at most. |

To do better for gateways, a validator would have to vote and commit before it knew them, and read each page when a write first named it. But a rush names every page within its first moments, and a name cannot be found without all of them. That was not built.

## Availability by fault

`scenarios/availability.yaml` ran at a scale of 0.2, side by side with `744a7fa4` on a crowded machine, before the change for trimmed times. Cells give the longest gap, and the seconds unavailable from the fault on, up to the first that was not.

| Fault | `744a7fa4` | With these changes |
| --- | --- | --- |
| The lead is moved | 188 ms, 1 | 92 ms, 0 |
| The leader is restarted | 125 ms, 1 | 109 ms, 0 |
| A follower is restarted | 77 ms, 1 | 43 ms, 0 |
| A follower is killed | 55 ms, 0 | 31 ms, 0 |
| A follower is wiped | 25 ms, 0 | 14 ms, 0 |
| The leader is killed | 129 ms, 1 | 122 ms, 1 |
| Its region is paused | 534 ms, 2 | 762 ms, 2 |
| All lose power for a second, 8 s after that wipe | 9.4 s, 16 | 5.1 s, 8, and 5 more later |

In five more runs the last row had 10 to 16 such seconds, of the 16 that were left. **One fall is still open.** The wiped validator fetches the cold log from its two neighbours. At 2.4 MiB/s their answers come to take over a second, so it passes over both and asks all the others, whose disks the commits need. Goodput then fell to a fifth or less. A faster disk should answer in time, but that has not been tried with a cold log in a rush.

## A hung leader on slow disks

With syncs of 600 ms in a rush, [a takeover](bugs/hung-leader-outstays-five-seconds-on-slow-disks.md) took a median of 5.4 s in 40 simulated seeds. A healthy sync there can take 2.9 s behind upkeep's, so no disk can be blamed sooner, and three more syncs follow in a row.

| Change | Median, s | Seeds over 7 s |
| --- | --- | --- |
| None | 5.4 | 5 |
| **The successor campaigns once it has received the log, and stores its term with it** | 5.0 | 3 |
| **That, and the leader is blamed once one sync outlasts the others' whole delays** | 4.7, from 5.0 after a change in flow control | 2, from 4 |
| The lead goes to whichever voter has stored the log first | 5.2 | 3 |
| The last, and followers pause upkeep once the leader's disk lags theirs by a second | 5.4 | 4 |
| The same, with no drain in place of that pause | 5.2 | 3 |

The differences are near the seeds' noise. We kept the one that removes a sync from the path, for a leader that has a fault, and the one that keeps its own stall out of the median. With or without that, healthy leaders were blamed twice in 24 minutes of slow disks. The longest seed still takes 10.6 s, in which the followers' own syncs took 3.6 s and commits went on. So the bug stays open, though its script gave 4.1 to 4.6 s in twelve takeovers of twelve.

## Undated records after a long cut

A machine that has just booted two hours later looks just like one whose clock is two hours wrong. Only the time service knows. The kernel passes its word on through `adjtimex`, which the shipped unit forbids, and which says nothing until that service has had an answer. So no sound fix was found that works by default.
