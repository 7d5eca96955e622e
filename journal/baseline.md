# The baseline

Commit `f28009c`, tagged `baseline`, is the first that had a whole cluster, the lab, the README and CI together. Later versions are measured against it.

Each table is one fresh 32-core virtual machine, with the runs in the order shown and seeds 91 to 93. Each build ran its own load generator. Every run was valid, with no violation and no leader change, and drained within 0.1 s.
"Waited" is the seconds that the machine's cores spent waiting for their host.

## `month-end.yaml`

| Build | Waited | Rush goodput | p99, ms | Refusal p99, ms | Accepted on return | Normal p99, ms | Settled, s | Validators' CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 13 | 41,239 | 96 | 5.0 | 0.79 | 16 | 183 | 2,091 |
| `9bed154` | 6 | 42,595 | 93 | 4.0 | 0.96 | 22 | 171 | 1,658 |
| baseline | 7 | 43,026 | 88 | 6.8 | 0.79 | 14 | 159 | 1,870 |
| `9bed154` | 6 | 42,581 | 93 | 4.4 | 0.96 | 22 | 169 | 1,667 |
| baseline | 6 | 42,946 | 86 | 4.3 | 0.77 | 14 | 160 | 1,871 |
| `9bed154` | 4 | 42,525 | 93 | 4.0 | 0.96 | 22 | 172 | 1,664 |

## `flood.yaml`

| Build | Waited | Rush goodput | p99, ms | Refusal p99, ms | Normal p99, ms |
| --- | --- | --- | --- | --- | --- |
| baseline | 167 | 40,982 | 116 | 9.6 | 18 |
| `9bed154` | 41 | 42,438 | 90 | 6.7 | 20 |
| baseline | 100 | 42,997 | 87 | 5.9 | 14 |
| `9bed154` | 31 | 42,371 | 88 | 6.6 | 24 |
| baseline | 4 | 43,030 | 85 | 5.2 | 14 |
| `9bed154` | 122 | 42,227 | 91 | 8.7 | 21 |

## What they show

**There is no gain in goodput: the release is about 1% slower than the baseline,** settles 11 s later, and has a worse p99 at normal load. The likely cause of all three is that it flushes IDs after each 64 MiB of log, which doubles the index's writes and cuts what a restart reads to a third.
The baseline's low runs are each the first on their machine. Two earlier series, against `b2b8f54` and `378c335`, had the same pattern and the same result, so it is not a gain either.

Hints work much better, and validators use about a ninth less CPU, some of it because the lab now gives each fewer threads.
The work since the baseline went into faults, other disks and traffic, and [the peak on fast disks](../docs/throughput.md).
