# One queue for every job of CI

Heavy jobs have since been given [cores of their own](cores-of-their-own.md).

## The problem

`.ci/run` took 31 minutes on 32 cores. It gave every job four cores and every script two, and ran the timed tests and then the scripts with nothing beside them. We measured each job's CPU time. The 369 light scripts took 8,200 s and used 0.41 of a core each. So the cores were mostly idle, while a package with 190 parallel tests could still crowd its neighbours.

## The choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What is a job? | A package, a script, or one test of a package that is long or starts many clusters. All are found from the source at each run. | A list by hand leaves new tests out. Only the timed tests are listed, and a name that no longer matches stops the run. |
| How many run at once? | A job that keeps real time claims 1.5 times its measured cores, and the claims may fill the machine. | See the table below. |
| What if the table is wrong? | No such job starts while the cores are over 70% busy, counting time that the host withholds. A job that the table lacks counts as heavier than nine in ten of its neighbours. | Means alone. A job that was measured on a crowded machine seems to need fewer cores than it does. |
| Where do builds, linters and simulations run? | Builds come first and alone, which takes about a minute. The rest run beside the jobs that keep time, on a fifth of the cores and under `SCHED_IDLE`, so they yield a core at once. | At first they could fill every idle core. A rush then missed its rate by 1% beside 18 simulations of 32 threads each, on a shared host with a load of 231. That proves little, but they need only a fifth to end in time. |
| Where do the timed tests run? | Once, with their limits, last and with no other kind of job. Five run at a time, as the fault tests always did. | They ran twice, the first time with their limits off, which checked nothing more. |
| Should scripts of fixed bugs be retired? | None was. | The queue met its aim without that, and they test real processes. |

We replayed the queue against the table, whose times were taken at loads of 40 to 175.

| Claim over measured cores | Least for a rush, and for any job | Predicted time |
| --- | --- | --- |
| 2 | 4 and 0.5 cores | 1,028 s |
| 1.5 | 3 and 0.5 | 830 s |
| 1.5 | 2 and 0.33 | 752 s |

We kept 1.5, with 3 and 0.4 cores. With the builds in a stage of their own, the jobs that keep time then end at 759 s, and the timed ones need 118 s more. The floor is about five minutes for the full black-box run or the test of installing, and two more for the tenfold floods.

Each run of a script also built four old releases. `scripts/weir-at` now keeps each commit's program, which had cost 16 minutes of CPU time when all four were built at once from an empty cache.

## A calmer queue

Full runs of 14 minutes often lost one job by chance, so we gave up time for idle cores. These figures replace those above.

| What | Before | Now |
| --- | --- | --- |
| Claims of the jobs that keep time | All cores | Three quarters |
| No such job starts while the cores are busier than | 70% | 60% |
| Jobs that compute | 20% of the cores | 16% |
| The 24 scripts of fixed bugs that judge a rush | Among the rest | A stage of their own, eight at a time |
| Timed tests at once | Five | Three |
| Old releases | One was compiled by the first test to use it | All are among the builds |

The file system is also synced before a stage that keeps time. A replay against the table predicts 1,226 s, where it gave 845 s before.

## The race detector

It runs the quick tier, with a `weir` that is built the same way. It found three races.

| Where | What | Change |
| --- | --- | --- |
| `limits.Conn` | A lingering `Close` read beside `net/http`, and both wrote the connection's counts. | One flag is atomic, and a lock covers the count of TLS bytes. Our first fix locked every read, and hung a test in simulated time, where a wait for a lock stops the clock. |
| The archive's tests | A fake bucket emptied itself without its lock. | It takes the lock. |
| The archive's tests | A test replaced a function that a read ahead was calling. | It swaps it atomically. |

The detector itself then crashed in the outbox's tests, with `ThreadSanitizer: CHECK failed`. Go 1.26 runs all the timers of a `synctest` bubble in one context of the detector, even from several threads ([golang/go#78156](https://github.com/golang/go/issues/78156) reports such a crash). A test of eight goroutines that wait for `time.After(0)` crashed in three runs of three on four threads, and in none of three on one. So packages that use `synctest` run under the detector on one thread. It judges by the order of synchronization, so it still sees their races.

The simulations are left out, with four packages that start no goroutine and took 70 to 440 s each.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

`.ci/run` installs the tools that it lacks, as root on Debian with `micromamba`. It finds every package, test and script by itself, and runs them as jobs from one queue, the longest first. It prints each failure at once, with the command that repeats it.

| Command | Runs |
| --- | --- |
| `.ci/run lint race/outbox test/faults` | The jobs with these names, or below them. The table of costs has every name. |
| `.ci/run timed` | The tests that hold real time to limits. They run last and alone. On fewer than 16 cores they run among the others, without those limits. |
| `.ci/run --measure` | Every job, and then rewrites the table of costs. `--measure new` measures only the jobs that the table lacks, which count as heavy until then. |

A job that keeps real time claims half as many cores again as it was measured to use, and none starts while the cores are over 60% busy. Builds come first. Linters and simulations get about a sixth of the cores, at the lowest priority. On a shared machine, `CI_CORES` says how many cores to count on.
