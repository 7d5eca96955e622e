# An oversized transfer behind a backlog could not be cancelled

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A batch ahead of it got a 413. `DELETE` then answered `already_sent`, though the transfer had been in no request.

**Cause:** An ordered call put every request behind an unknown outcome in doubt, even one that [had been held back](oversized-transfer-cannot-be-cancelled.md).

**Fix:** The call and the request race for one flag. If the call gets it, the request never leaves, and its entries are only refused.

**Test:** `TestAnOrderedRequestThatNeverLeftIsNotDoubtedForOneAheadOfIt` failed without it.

**Cost:** One flag for each ordered request.

## Its test today

Only a void in the log now cancels a transfer. So it no longer matters whether one has left. `TestATransferThatIsTooLargeForAProxyCanBeCancelled` cancels an oversized one that waited behind another.
