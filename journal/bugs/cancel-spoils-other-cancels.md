# A cancellation put other transfers past cancelling

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After one `DELETE`, transfers that had only been refused answered `already_sent`.

**Cause:** The sender was paused by cancelling its requests, which left their transfers in doubt.

**Fix:** `Gateway.Hold` lets no new request leave, and waits for those under way. Only then is the pass ended.

**Test:** `TestACancellationLeavesOtherRefusedTransfersCancellable` failed without it.

**Cost:** A `DELETE` of a transfer that is next in line takes a round trip, or two seconds if a validator hangs. The requests are then cut off as before.

## Its test today

Only a void in the log now cancels a transfer. `TestAVoidWinsOverATransferThatIsHeldUp` cancels several refused transfers in a row.
