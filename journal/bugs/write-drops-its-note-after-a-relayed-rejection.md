# `weir write` dropped its note after a relayed rejection

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy held up a first copy, and passed on `unknown_gateway` for the second. Once the gateway was registered, the first copy and the rerun both committed.

**Cause:** The summary doubted relayed refusals, and not relayed rejections.

**Fix:** It goes by `Entry.MayHaveCommitted`. The exit code is still 5.

**Test:** `TestARelayedRejectionLeavesWeirWriteItsNote` failed without it.

**Cost:** Behind a silent proxy, a rejected run leaves a note.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and keeps no note. `TestAProxysRefusalNeitherCancelsNorDoublesAWrite` repeats a job whose commit a proxy has hidden behind a rejection.
