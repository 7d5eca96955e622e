# The scrub left damage that cost the vote at the next start

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A block was zeroed on two running validators, and each reported it repaired. At the next start both gave up their votes, and the cluster stopped.

**Cause.** The scrub read only entries. A start also needs the headers, the footers, the state frames of the last segment and the saved state.

**Fix.** The scrub checks those too (`logstore/flaws.go`, `upkeep/statefiles.go`). No peer has a copy, but the running validator has them in memory. It writes a header, a footer or the state again, and closes a last segment that has a bad frame. It leaves a bad block that holds an entry to the repair from a peer, so that it never zeroes what it cannot replace. Closing the segment at each repair was weighed, but misses damage that touches no entry.

**Cost.** Each pass also reads the footers, and the last segment twice. One file of the state is read every five seconds.

**Test.** `TestAStartNeedsNothingThatTheScrubHasLeftDamaged` zeroes each block, and a byte in every 89. It and `TestWhatTheScrubHasPassedSurvivesARestartOfAll` fail without the checks. The first script passes in both forms.
