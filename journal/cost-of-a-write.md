# Holding the cost of a write to the last release's

## The problem

The write path [lost a third of its rate](cost-of-the-fixes-of-0.6.0.md) between 0.5.0 (`cb79c469`) and 0.6.0 (`744a7fa4`), in steps that no test saw. The benchmark that showed it needs 32 idle cores, and its runs of one program differ by more than a step. So we wanted a check that fails for that pair, passes for a commit against itself, and works on a crowded machine.

## What we tried

Each form starts three validators of each program on modelled disks, gives both the same load, and reads their CPU time and allocations from their metrics. The figures are 0.6.0's CPU time for a write over 0.5.0's, on 32 cores with a load of 38 to 58.

| Form | Median | Single comparisons |
| --- | --- | --- |
| The bench's open loop at 200,000 writes a second, in turns of 0.5 s | 1.00 | 0.81 to 1.18 |
| Waves of 3 requests of 500, in turns of 40 waves, on one thread a validator | 1.09 | 0.96 to 1.26 |
| **Waves of 12 requests of 500, a wave to a turn, counted over 60 turns** | **1.15** | **1.13 to 1.19** |

The first form saw nothing. A write took 18 to 26 µs and about ten allocations there, against 8 µs and one in the others, so its requests were probably small and their cost hid that of the writes. The second let the machine change between the two turns of a pair. In the third a turn lasts some tens of milliseconds, so both programs meet the same machine. We did not count instructions, since many virtual machines have no counters, and the loss was partly in cache misses.

## The noise

A test is the median of five rounds, each with new processes. These ran at loads of 35 to 90.

| Programs | Test | Runs | CPU time | Allocations | Bytes |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 against itself | Batches | 4 | 0.987 to 1.007 | 0.988 to 1.003 | 0.979 to 0.993 |
| 0.6.0 against itself | Signed single writes | 4 | 0.993 to 1.009 | 1.004 to 1.033 | 0.978 to 1.028 |
| 0.6.0 against 0.5.0 | Batches | 4 | 1.151 to 1.179 | 1.066 to 1.085 | 0.939 to 0.952 |
| 0.6.0 against 0.5.0 | Signed single writes | 1 | 1.090 | 1.079 | 0.990 |

So the limit on CPU time is 1.08, midway between no change and the known loss. That on allocations is 1.15. Twice a single round allocated a quarter to a third fewer bytes than the others. We did not trace that, and the median leaves it out.

## What it cannot see

Each validator has one thread, so the check sees work under a lock, but no wait for one. It has no overload, and so does not price a refusal. Losses of under 8% in each release can add up.
