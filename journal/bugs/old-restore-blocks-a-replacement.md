# A log that 0.1.0 had restored could not replace a dead voter

**Found** by a black-box test by a model that had not written the code.

**How it showed.** Release 0.1.0 had restored a trimmed log with `--all-history`. While a voter was dead, a new validator stayed `joining`.

**Cause.** [A restored log may start late on a majority's word](no-join-after-all-history-while-a-voter-is-down.md). A log counted as restored if it listed a recovery, and 0.1.0 listed none.

**Fix.** It counts as restored if its epoch is above 1. That costs nothing more.

**Test.** `TestOnlyARestoredLogMayStartLateOnAMajoritysWord` failed without the fix. The first script passes.
