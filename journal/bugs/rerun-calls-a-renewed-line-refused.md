# The rerun of `weir write` called a committed line `refused`

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A line committed under its renewed ID, and the run was killed. The rerun, with `--ordered --json`, printed `refused` for that line.

**Cause:** The leader knew that the line's first ID had never committed, which ended the doubt about the line. The earlier run's renewed ID was not considered. Without `--ordered`, the rerun took that ID for one that had never been sent, so its refusal was final too.

**Fix:** A line that an earlier run may have sent never reads `refused`, under either ID. The finder's script then passed.

**Test:** `TestARerunCallsNoLineRefusedThatHasCommittedUnderItsRenewedID` failed without it, in order and not.

**Cost:** Such a line is `unknown` even if the earlier run never renewed it.

**A second find:** If the lookups were interrupted, such a line read `invalid` and `too_old` with no position, which also says that it never committed. That is now `unknown` too. `TestARerunWhoseLookupsFailRulesOutNoRenewedLine` failed without it.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and never renews one. `TestAJobBeyondTheHorizonStopsInDoubt` demands exit code 4 and no new record once a committed line is `too_old`.
