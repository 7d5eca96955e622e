# A region comes back

**The problem.** A region that was silent for 10 s in a rush fell from 3.3 to 5.3 million records behind. It fetched from the leader, at half of its disks' rate. And six current voters of nine had one to spare, so the cluster did not hold back for it.

Followers now [ask their nearest peers](a-tree-of-regions.md), with 12 MiB in flight, and take in 95% of what their disks can. The rest is arithmetic. If the cluster ran at 87% of the disks, it must give up a tenth of that for a region to be back in five absences.

## How much to give up

These are single runs of `scripts/region-loss`, with a loss of 8 s, on a shared machine. The scale differs, so they compare only roughly.

| Rule | Scale | Current after | Goodput meanwhile |
| --- | --- | --- | --- |
| The least that brings the nearest validator back in 4.6 absences | 0.25 | 46 s | 95% |
| The same for the farthest, in 4, from the rate before the return | 0.08 | 28 to 30 s | 87 to 89% |
| **And go on until it is level** | 0.25 | 29 s | 86% |

The first rule measured the usual rate in the dip that a return causes. So it began at 1%, and reached its limit of 22% when it was too late. A validator also puts off its ID index while it catches up, and then stops for 2 s to write it.

The second ended at a lag of one second, which counts as current. On full disks that second took over 15 more, and commits went by the far region meanwhile.

A voter that is only slow gets nothing while one is to spare. At first, one that its host had robbed of two cores passed for one that had come back, and goodput on separate machines fell from 890,000 to 620,000.

After a power cut at a scale of 0.1, a region was still 1.4 s behind after 45 s. A restart reads as many bytes on a tenth of the disk, so it began 12 s behind.

## What went wrong

- **Distance passed for a queue.** On separate machines at the whole peak, a pause of the leader's region gave a gap of 438 ms, and it was current after 37 s. But goodput sank to 140,000 for part of that. Flow control went by the nearest majority in reach, 10 ms away, while commits waited for the far region. It now goes by the voters that keep up.
- **An unproved voter could stay behind for good,** in 2 of 3,000 simulated seeds. It held the leader's trim point without knowing that to be committed, and so asked for entries that nobody had.

## Each loss

At `c53e006a`, each case ran once at a scale of 0.25, on 16 cores of a quiet machine. Those lacked AVX-512 IFMA, and were nearly full: before the fault it took 92,000 to 101,000 a second, at a p99 of 111 to 123 ms. Cells give a pause, a cut and a power cut. No promise broke.

| Region lost for 8 s | Gap, ms | A typical second's p99 from 3 s on, ms | Current after, s | Goodput until then, % |
| --- | --- | --- | --- | --- |
| The leader's | 567, 510, 242 | 174, 180, 168 | 21, 16, 35 | 94, 90, 98 |
| The near one | 35, 29, 12 | 172, 168, 170 | 28, 27, 24 | 103, 102, 85 |
| The far one | 24, 21, 20 | 143, 137, 133 | 25, 27, 34 | 103, 98, 96 |


The leader's region was also paused, and the next leader's cut off 45 s after its return. The gaps were 598 and 370 ms.

The p99 missed its 150 ms, since flow control kept a longer queue once commits went far. With a shorter one, six cases ran again at `0d208fe9`, with IFMA on a shared machine. They took 120,000 a second before the fault.

| Case | Gap, ms | From 3 s on: goodput, and p99 in ms | Current after, s | Goodput until then |
| --- | --- | --- | --- | --- |
| The leader's is paused | 521 | **61%**, 133 | 17 | 84% |
| It is cut off | 470 | 94%, 135 | 28 | 84% |
| It loses power | 227 | 95%, 135 | 34 | 82% |
| The near one is paused | 80 | 94%, 133 | 28 | 83% |
| It is cut off | 19 | 93%, 137 | 28 | 83% |
| It loses power | 19 | 94%, 135 | 36 | 83% |

On separate machines at `258ed429`, a pause of the leader's region gave a gap of 501 ms, and it was current after 27 s, at 378,000 a second. There too the new leader was slow to reach its rate, and took 5 s.

After both power cuts the region fell behind again within seconds, by 1.6 and 2.8 s, and was still so when the run ended. That is probably the ID index's debt, which it pays all at once.

Slack was only for a voter that had not been current since its return, or whose link was under a minute old. So a second lag could last for the whole rush. A voter now also gets slack if it falls behind within 30 s of a catch-up (`TestAVoterThatFallsBehindJustAfterItsCatchUpGetsSlackAgain`).

With that, one run cut the near region's power for 5 s. It was current after 22 s. It stopped applying 14 s later, fell 4.3 s behind, and was current again 17 s after that, with goodput at 75% or more. The same run without the change was cut short twice, so the gain is not measured. Why it stops applying is still open.
