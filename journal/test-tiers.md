# Three tiers of test

[One queue](one-queue-for-ci.md) has replaced the way in which `.ci/run` uses the cores. The rest still holds.

## The problem

The README's test command took 29 minutes on two cores, and [failed now and then](occasional-failures.md). `.ci/run` ran its steps one after another. On two cores `test/faults` alone took 632 s, `test/rush` 143 s and `test/operations` 109 s.

Limits that measured the host invited loosening. Twice a deterministic test saw a real regression and its limit was moved (`6f73c10`, `baccc55`), because nothing recorded the figure itself.

## The choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does a test leave the quick tier? | The build tag `extras`, which the tests that need other tools had already | `-short` would make the README's command the odd one. A skip at run time still links each test program, and linking and vetting are about a minute of the quick tier on two cores |
| Where does a limit on real time go? | It stays in its test, with its value and workload, and binds only under `scripts/benchmarks` | A copy of each test as a Go benchmark would drift from the first, and the test's safety checks would have lost their workload |
| How does a regression show? | Every limit writes its figure to `test/benchmarks.md` | Failing on any change of a simulated figure would make each change to the protocol rewrite the table, and teach people to do so unread |
| How does `.ci/run` use the cores? | A job for each package, and one job at a time for each four cores. Jobs that only compute are niced | |

## What did not move into the simulation

- Late retries need a page cache, which the simulation does not model.
- With four slow followers, the simulation gave 0.71 of the usual goodput, where real processes give 0.99. We did not trace that. The limit stays with the real processes.
- After every disk has been slow, the simulation's disks still work through their queued slow syncs, and a leader then hands over. So its test counts elections only while the disks are slow.

## One fake and one ledger

The front ends, the bench and the outbox now share one fake validator, `servicetest.Fake`. The client's tests keep a script of answers, which has no log.

The bench, the fault tests, the operations tests and `compare` judge answers by one ledger, `check.Ledger`. Two others stay on purpose. The simulation's follows several attempts at one write and every disk that holds it, which half a byte for each write cannot. The black-box check must share no code with what it checks.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A new test that starts `weir`, or takes over five seconds, belongs under the tag `extras`. Put a limit on real time through `figure.RealAtMost` or `figure.RealAtLeast`. Those bind only in the benchmarks and in the tests that `.ci/jobs.py` lists as timed, which need a quiet machine. `figure.AtMost` and `figure.AtLeast` are for simulated time, and always bind.

The script of an open bug is expected to fail, at the promise that it checks with `want`. It fails CI only if its set-up does, which it checks with `need`. One that lacks the rate to show its bug says so with `need_pace`.

`KNOWN_CORES` limits the cores that `test/known/run` counts on.
