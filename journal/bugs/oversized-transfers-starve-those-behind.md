# A row of oversized transfers held up an unordered outbox

**Found by:** `TestTransfersThatAreTooLargeForAProxyHoldUpNoOthers`, on a busy machine.

**How it showed:** A small transfer behind 18 oversized ones never committed.

**Cause:** The timer that starts a pass again ran from the first of them. If passing them all took longer, every pass ended before it reached the rest.

**Fix:** The timer starts only once the pass has got past the last that it skipped.

**Test:** `TestARowOfOversizedTransfersThatOutlastsTheirRetryHoldsUpNoOthers` failed without it.

**Cost:** Nothing.
