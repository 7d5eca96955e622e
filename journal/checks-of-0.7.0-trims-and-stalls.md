# Checks of the writers in the index of times, and of stalls

A model that had not written the code made these checks, on three real validators.

## The writers of a trim

One gateway wrote about 2.5 million records, and 31 others wrote a few, each in a Kafka partition of its own. A tail kept the truth. After each step, a fetch at each partition's last trimmed record had to fail, and one just after it had to pass.

| Step | Skips | Quiet partitions that were stopped |
| --- | --- | --- |
| An upgrade from 0.6.0, and at once a rush with a retention | None | None |
| A wiped validator that fetched a checkpoint, and a trim after that | None | None |
| A restore from a backup | None | None |
| The same upgrade after a trim by 0.6.0 | None | Those whose offsets lay before that trim |
| Back to 0.6.0 with files of version 2, a trim, and up again | None | More, since 0.6.0 notes no writers. It made its files again. |
| A kill, damage to the files, and a trim | None | Only those from before the trim by 0.6.0 |

No trim was tried after the restore. The number of a Kafka move was only read, and nothing was found.

## Stalls

The disks could store about 8,300 writes a second, and a rush offered 24,000. Every promise held, with a bound of 500 writes too, and each backlog drained within 0.1 s of the load's end. The host was busy, and each row but the last is one run.

| Fault | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| One stall of the disks of 450 ms, at half of capacity | 600 refused | None refused |
| One of 490 ms, at 85% | 3,250 refused | 300 refused |
| Nine, 1.3 s apart, at half | 9,000 refused | 5,900 refused |
| Five in a rush | No timeouts | The same, with the same goodput |
| One of 480 to 550 ms as a rush begins | No timeouts, and a p99 of up to 811 ms | No timeouts, and up to 959 ms |
| Disks that stay at a third of the load | 5,250 timeouts | 6,900 timeouts |
| Every validator paused for 450 ms as a rush begins, in eight runs | At most 5 timeouts | 500 to 8,500 in seven runs |

The last row was [a bug](bugs/pause-as-a-rush-begins-gives-timeouts.md). [The stall's room](stalls-under-capacity.md) causes it, probably since the rush fills that with writes which have already aged in the sockets. Its script gave these figures on a quieter host:

| Program | Runs with over 100 timeouts | The most |
| --- | --- | --- |
| 0.6.0 | 0 of 8 | 0 |
| 0.7.0 | 4 of 8 | 3,215 |
| With no room for a stall | 1 of 8 | 145 |
| With room that grows only by the queue that the stall left, and does not double | 3 of 6 | 6,931 |

So our guess that the doubling was to blame was wrong. With the pause two seconds into the rush, two runs of 0.7.0 had 388 and 482 timeouts.
