# A late rerun of `weir write` gave up on a healthy cluster, and exited with 130

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A run was repeated after its 600 lines had been trimmed, over a round trip of 130 ms. It wrote none of the remaining lines, and after a minute exited as if it had been interrupted.

**Cause:** It looks up each such line's renewed ID, and those answers did not count as progress. When it then gave up, the lookup's error was a cancellation, which the exit code takes for a signal.

**Fix:** Each answered lookup counts as progress, and a job that gives up reports that as the cause. The finder's script then passed.

**Test:** `TestALateRerunGivesUpOnlyIfItsLookupsGetNoAnswer` failed without either part.

**Cost:** None that we know. The lookups of one chunk still go one at a time.

**A second find:** A lookup that failed for 10 s ended the job, whatever `--wait` said. It is now repeated until the job gives up. `TestALateRerunWaitsOutLookupsThatFail` failed without that.

## Its test today

A rerun now makes no lookups. `TestAJobThatLaterWritesAndATrimOvertakeIsStillFinished` repeats a job after a trim, and `TestPatienceCountsFromTheLastCommit` checks when one gives up, and with what cause.
