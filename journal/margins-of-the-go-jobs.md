# The margins of CI's Go jobs

One chance failure refuses a whole change, and plain repeats find too few. So we measured how near each job comes to its limits. The runs shared five cores of a busy host, several at a time. In some, all of a job's processes were paused for 0.1 to 0.5 s every three to five seconds.

A patched package `testing` noted twice a second where each test was waiting. That gave the length of every long wait, with no change to a test.

## The heavy jobs

| Job | Runs | Failed | Thinnest margin |
| --- | --- | --- | --- |
| `test/outbox`, a seed of the obedient caller | 102 | 1 | A wait of 9 s, of 90 |
| The same, a seed of `TestReplicas` | 76 | 0 | A wait of 9 s, of 90 |
| The same, its other tests of faults | 38 | 0 | An old copy settles in 27 s, of 90. |
| `test/cost` | 3 of each test | 0 | CPU time of 0.88 to 0.97 of the last release's, against 1.08 |
| `test/floods` | 5, and 144 floods of gRPC's handshakes | 0 | Those took 79 to 186 MiB, of 234. Their mean was 124. |
| `TestTwoReleasesOutlastFaultsTogether` | 11 | 0 | A join took 33 s, of 60. A far joiner's pace was 1.03 at least, against 0.8. |
| `TestRegionsOnRealProcesses` | 15 | 0 | The far region's median was 77 ms at least, against 70, which its links alone take. |
| `TestTypeScriptClient` | 3, all paused | 0 | Its longest case took 48 s, in several waits of a minute each. |
| `compare` | 7 | 0 | A load stored 308 records in the run that we read, and needs 2. |
| The manual's commands | 6, and 6 with the race detector | 0 | They have no timeouts. |
| `TestAlertsForARush` | 3 | 0 | None is near. |
| `install` | 1 | 0 | Its backlog drained in 0.1 s, of 60. |

The earlier failure of `TestReplicas` that has no cause did not come again. Three more runs are left out, since we had changed their files or lacked a package.

## The light jobs

We ran 294 jobs on real processes once with pauses, and 54 packages three times without. The longest single wait was a vouch, which took 35 s of 60. We also compared each job's duration over four full runs, since a job with two durations hides a wait.

## What failed

| Test | Seen | End |
| --- | --- | --- |
| The obedient caller | Once | [The product is fixed.](bugs/put-and-delete-get-404-after-a-restore.md) |
| A Kafka group's member | Once, after a pause | [The product is fixed.](bugs/kafka-member-is-stopped-for-another-clients-topic.md) |
| An edge's silent validator | It waited 30 s in 5 runs of 29. | [The product and the test's set-up are fixed.](bugs/edge-spares-a-validator-that-was-busy-at-its-start.md) |
| `TestEachWriteKeepsItsAnswerOrderReportAndEpoch` | Once after a pause, and in 3 runs of 46 with five copies under the race detector | The test was wrong. |

That last test allowed no refusal, though an edge or a validator rightly refuses a request that has waited 100 ms in its queue. It now repeats such a request, and each write must still arrive exactly once. It then passed 182 runs with a pause about every second. The edge's other tests also want a commit at the first try. They send far fewer requests and did not fail, but a long pause could fail them.
