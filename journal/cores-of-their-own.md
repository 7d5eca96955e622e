# Heavy jobs of CI get cores of their own

## The problem

Four submissions of 0.7.0 were refused, each for one job of about 1,450. All four jobs drive a heavy load or judge a rate. [The queue](one-queue-for-ci.md) packed such jobs by their mean CPU time, and most of those means were measured on a crowded machine. A job that gets few cores seems to need few, so crowding earned it more neighbours. One script measured 1.8 cores in a crowd, and 5 when it was free.

## The choice

`.ci/loads.py` lists those jobs. They run after all the others, each pinned to cores that no other job uses, and their measured cost only decides their order.

| Jobs | Cores in release 0.6.0 | Now |
| --- | --- | --- |
| The quick black box, the timed upgrade, and the loss of a region | All 32 | All 32 |
| The other timed fault tests | Five at a time on 32 | 16 each |
| The rest of the fault tests | Five at a time on 32 | 8 each |
| The full black box, its drill, and other Go tests under load | Eight jobs at a time on 32 | 8 each, or 4 for three light ones |
| Scripts of fixed bugs that play a rush | Eight at a time on 32 | 8 each |
| Open bugs' rushes, and scripts that judge a short wait | Eight or sixteen at a time on 32 | 4 each |

We replayed the queue against the table of costs.

| Option | Predicted time |
| --- | --- |
| The former queue | 1,226 s |
| Cores of their own, with 16% of the machine for jobs that only compute | 2,084 s |
| The same with 25%, which we kept | 1,818 s |

The light jobs keep their former density. Packing those tighter would have paid for the heavy ones, but many of them sleep and then judge.

This restores the conditions that the tests were written for, and is no fix for any failure. [The full runs](full-runs.md) lists each with its cause.

## A failure's cause

A service may keep only the end of the output. So a failed job's own line now ends with the most telling line of its output, and the summary repeats it. The report also says how much of that job's cores the host withheld.
