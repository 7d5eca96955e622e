# A leader is judged by what its writes lose

**The problem.** With 5% of the packets lost between the leader's region and the others, half of a light load was refused, and [the leader stayed](bugs/leader-that-loses-packets-keeps-the-lead.md). So did one whose host paused far more than the others. [The ranking](one-ranking-of-leaders.md) took a median of round trips to a majority, which was 1 ms throughout.

## What shows it

We logged several measures at every validator, in that case, in a calm rush, with hosts withheld, and in a flood.

| Measure | With the loss | Verdict |
| --- | --- | --- |
| The rate of commits | Halved | It also follows the load, and [unseated healthy leaders](bugs/handover-to-a-slow-follower.md) before. |
| The time to commit, beyond distance and disks | 0 ms | Our first guess, and wrong. Any two of six lossy links complete a majority. The time goes before the leader, in the Forwards. |
| The mean lateness of the links that bring writes | 20 to 50 ms | It shows the harm, but not whose fault it is. |
| The mean lateness of the link that completes a majority | 4 to 12 ms at the leader, and 1 to 3 at sound voters | It shows the fault, and can be compared among voters, but is small. |
| The kernel's count of resent packets | Not logged | It covers one cause. |

So each voter tells the lateness of its majority. A leader whose own is twice the usual is charged what the median writer's link loses, and the trial, the rest and the excuse for an equally slow successor work as before. One measure thus covers loss, thin links and busy cores. It was meant to cover a host's pauses too, and [that part was taken out](#the-move-to-a-calm-host-was-taken-out).

A hung disk keeps its own rule. Followers commit without the leader's disk, so no write loses anything until the leader is too far behind, and then it is late to go.

## What went wrong

- **Beats hid each other.** A late beat was followed by prompt ones before the next sample, so the leader, which has the most beats, seemed three times better than its followers. Each sample is now the worst since the last.
- **A lower limit let load count.** From 6 ms on, the short queue that any leader makes on a narrow link passed for slowness, and one seed of `TestNoLeaderHandsOverOnTheWordOfAnOldTrial` moved the lead. A standing queue counts only from 25 ms, as before. Spikes above it count from 10: with 6, a leader on a crowded machine gave way in one run of `TestTenfoldFloodCausesNoElection`, since its own load makes it wait longer for a core than its followers.
- **A small delay flickers,** and each dip began the wait anew. Harm now adds up: 25 ms moves the lead in 3 s, and 10 ms in 8, and a dip takes a little back. [A later entry](a-bare-majority-at-the-peak.md#the-test-of-lossy-links) replaces that scale.
- **A crowded machine looked like one busy host.** The leader is the busiest process, and waits longest for a core. It gave way once more in a long run on a machine with more work than cores. We then made a delay that its own pauses explain take 12 s at 25 ms, and 75 s at 10.
- **A rush looked like a busy host.** On separate machines, with bundles, a leader on a calm host gave way 9 s into the rush, to no purpose. Spikes on all links now count only from 50 ms. That run has not been repeated.
- **The leader's neighbours looked sound,** since their links are idle, and the preference for their region would bring the lead back to them. A leader whose links are slow only between regions now rests its whole region.
- **Lossy links also break,** which made the leader wait for a voter that seemed to have just come back. Two runs of five took 7 and 11 s. Slowness no longer waits for that.
- **A busy successor.** In one seed the lead went to another busy host, whose delay had dipped. A clearly quicker voter now comes before the longest log.
- **Round trips to a majority, less the distance,** made a sound region look slow, because its nearest majority lay behind the lossy links. Lateness is now ranked without the distance.

## Measured

| Case | Before | After |
| --- | --- | --- |
| 5% loss at the leader's region, on real processes | It stayed, and 49 to 60% committed | It moved within 5 s in six runs of six, and all committed from 10 s on |
| The leader's host and one more are withheld for a third of the time, simulated | It stayed | It stays. At `09abc516` it moved once, to a calm host, after up to 40 s. |
| All hosts are, or another region loses packets | It stayed | It stays |

A host that is withheld for 15% of the time added only about 3 ms on average, by the first form of the measure, and kept the lead. In one run that cost 13 ms of the p99, and no goodput.

## The move to a calm host was taken out

On separate machines, a leader gave way in two runs while it was only registering a million gateways. Its own work paused its loop, and its followers were idle. Once it chose a host that withheld 2.9 cores under load, and the rush then had half the goodput.

Lateness cannot tell a busy host from a busy leader, and an idle follower shows nothing of how its host will bear load. So spikes now move no leader if its own pauses explain them, or if no write waits. A sound rule needs each host's own count of withheld time, taken under load.
