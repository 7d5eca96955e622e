# One bad bit in an append of 0.3.0 passed for a tear again

**Found** by a black-box test by a model that had not written the code.

**How it showed.** Release 0.3.0 acknowledged a write with a sector of zeros, and lost power. One bit of it went bad, this release started on the folder, and the write was erased.

**Cause.** [The preface](zero-at-a-sectors-end-hides-a-bad-byte.md) replaced the search for one wrong bit. An earlier release's append has no preface, so its own zeros counted as a hole.

**Fix.** The search is back, for a bad frame with no preface before it (`logstore/wrongbit.go`).

**What is left.** Worse damage to such an append still passes for a tear. Nothing in its bytes says otherwise, and the first append of this release ends the case.

**Cost.** A checksum can point at a bit by chance, for one torn entry of 1 MiB in 500. That validator then rejoins.

**Test.** `TestNoFlippedBitInAnAppendWithNoPrefacePassesForATear` failed without the fix. The first script passes.
