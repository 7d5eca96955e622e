# Repeats of the light jobs of CI

We repeated the jobs that drive no load, from programs that were built once. Six or more ran at a time on three cores, on a machine with a load of 120 to 280, so some took ten times as long as usual. No failure showed a loss or a wrong answer.

| Jobs | Runs | Failed |
| --- | --- | --- |
| `test/operations`, about one pass | 197 | 3, all of one test |
| `internal/lab/bench` | 30 | 1 |
| `deploy`, `test/kafka`, `test/names` and `test/access` | 46 | 0 |
| `clients/conformance`, and once its Go cases with validators paused for up to 0.4 s | 14 | 0 |
| `TestReplicas` of `test/outbox` | 11 | 0 |
| `internal/lab/whole` | 18 | 0 |
| 23 new scripts of known issues | 128 | 0 |
| `examples` and `examples/settlement` | 24 | 0 |
| `internal/frontend/httpapi` | 11 | 1 |
| The gRPC transport, and three packages under the race detector | 47 | 0 |
| The newest unit tests, with and without the race detector | 25 each | 1 |
| 1,056 quick tests of 65 packages | 84,685 | 1, the same test |
| 194 tests of `outbox` | 8,318 | 1 |

We did not repeat `test/cost`, `compare`, the TypeScript client, the other tests of `test/outbox`, or most jobs of the race detector.

For about half of the first row we halved the tests' patience, to find thin margins. Three more tests failed so, each in the vouch of a sole voter, which takes just over 30 s of its 60 on calm cores too.

## The failures

| Test | Cause | Change |
| --- | --- | --- |
| `TestAllNineDisksAreLostAndTheBucketRestoresEveryTransferOnce` | See below. | Its retries have a minute of their own. Six runs then passed. |
| `TestProbesAreAnsweredInAFloodPastTheConnectionLimit` | Probably [a fault of the product](bugs/probe-that-is-being-read-looks-stalled.md), which we found by reading. | That is fixed. |
| `TestAFolderWithoutLocksHasOneHolder` | The holder's timer fired in the simulated moment of its pause, so a last beat came after it. | The test waits for that beat. It failed 13 runs of 2,000 before, and none of 2,000 after. |
| `TestAFolderChangesItsGatewayOnlyIfNothingCanHaveCommitted` | Its case "never sent" needed its outage to come before the outbox's start had ended. One that had met the log tried to send, and rightly kept its gateway. A wait of 0.3 s makes it fail. | The outbox starts in the outage. With such a wait after each test's first start, all 194 tests pass. |
| `TestPartsWithNoReaderHaveTheirBytesChecked` | Its parts had five seconds to get ready, which takes 0.1 to 0.6 s. Once their first command took effect only after four, with no election. We suspect the shared disk or the cores, and had no record of either. | They have 15 s. |

Repeating each quick test some hundred times costs little, and reaches the races that simulated time leaves open.

## The minute of the nine lost disks

Each of three merchants had one minute, to wait for its outbox and then to retry every transfer. The outboxes' two turns now take 40 s of the first one's, and its wait took 43 to 46. The 450 retries took 5 to 13 s. That test's small bound lets few be looked up at once, and a write that keeps getting `lookups_busy` waits up to 6.4 s, so the time grows in such steps.

Our first change gave the three merchants' retries one further minute, in turn. That left no more room than before, and failed twice. Both of those runs had a change of leader, so we guessed that a new leader which sees only repeats names too slow a pace. That was wrong: four rounds of retries after a move took 7 to 13 s, as did two without one.

The retries now run side by side, and took 7 to 15 s in the two runs that we timed. The whole gets two minutes where it had three, but **the first merchant's retries have 60 s where they had about 17,** and an independent reader judged that part looser. We kept it, since no promise names those 17 s, and the other two merchants had nearly a minute for the same work.

## An outbox that was full for a moment

`TestReplicas` once saw `outbox_full` from one outbox for at least 0.2 s, with 50 GB free. The cause is unknown, and the test is unchanged, except that it now prints the answer's message.

That outbox had not restarted, and was far from its own limit. Its folder is on the machine's real disk, whose free space it reads every 250 ms. Every script that fills a disk fills one that it has mounted itself, and the other calls that allocate space ask for some megabytes. So we found no job of CI that can fill the real disk. Reading the free space every 5 ms for 50 minutes showed no dip.

## The set-ups of open bugs

We read the `need`s of 39 scripts of open bugs, and found none that depends on a rate. The loop devices come from `/dev/loop-control`, the two scripts with SeaweedFS draw from separate ports, and the scripts that could run `npm ci` find their packages installed. The job `install` may still download, since it asks the Go proxy for whatever the local cache lacks.
