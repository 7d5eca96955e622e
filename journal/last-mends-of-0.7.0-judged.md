# The last mends of 0.7.0, judged

Several tests were changed just before the release, to end failures by chance. A model that had not written them read each change. It asked whether the test had been wrong, and whether the new one could hide a fault.

## Scripts that are staged afresh

A script that misses a condition of `need_luck` runs again, up to three times in all. A fault that always shows still fails it. One that shows by chance could be hidden, if it also makes the condition miss. Four of the 18 uses allowed that, and were mended. Each of the four then passed 20 runs of 20.

| Script | What it could have hidden | Now |
| --- | --- | --- |
| `second-rebooted-validator-stays-unproved-in-an-upgrade` | A validator had no vote, and the leader changed too. | The promise is judged first. |
| `replacing-a-dead-validator-stops-an-archived-logs-retention` | The archive or a trim failed, and the joiner caught up early. | The promises are judged first. |
| `archive-wait-believes-an-etag` | The archive stalled or was damaged before the bucket spoiled anything. | Either fails the script. |
| `unsettled-omits-an-outbox-whose-backlog-was-refused` | A doubled transfer counted as "every transfer committed". | Too many records fail the script. |

Put `need_luck` after every `want` that does not depend on it.

Seven other scripts begin afresh if the leader changes. They no longer notice a needless election that comes only now and then. None was written to judge that, and a starved host causes such elections too. The simulation has tests of its own for them, but not beside a leader of 0.6.0.

## The other changes

| Change | Verdict |
| --- | --- |
| `disks-that-fill-in-a-rush-never-forget-ids` trims every record first. | **It is narrower.** The old workload met a real fault, in which a merged file of expired IDs stays. That is not fixed, and is now a known issue. `--untrimmed` leaves the trim out, though six such runs did not meet the fault. The script's own bug still failed its author's two runs with the fix taken out. |
| Slow syncs take 2.1 s in place of 2.5. | It is sound. Four syncs of 2.5 s are a command's whole time limit, and the manual speaks of 2 s. The test passed 24 runs of 24, and failed 4 of 4 without the renewal of a lease whose save has waited. |
| The conformance suite repeats a try that got `lookups_busy`. | It is sound. The manual tells callers to do so, and every final answer and the log are checked as before. |
| That suite waits until every validator has applied a command. | It is sound, since `catching_up` is a rightful refusal until then. |
| The leader with one core runs at a higher priority. | It is sound. Without the readers' yield, the script failed 3 runs of 3. |
| `merge-with-no-room-keeps-expired-ids` has disks of twice the size. | It is sound, since the script sets the free room itself. |
| Waits in a set-up are longer, or replace a single look. | They are sound. No `want` has a longer limit. In `full-disk-forgets-a-trim` the four seconds now begin at the first answer, which leaves out only the process's start. |
| CI runs fewer jobs at once, and keeps scripts off each other's cores and ports. | No check has changed. |

## The last fixes

It also read the last changes to the outbox's resends, the peers' clocks, the archive's cache, Kafka's fetch and the clients, and found no wrong answer. That was by reading and by their own tests, with no new experiment.

If a peer's clock is set back by over 250 ms but less than the link's round trip, `noteClock` takes that for a delay. The peer's clock then seems ahead by at most that round trip.
