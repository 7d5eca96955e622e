# A relayed transfer was renewed, and committed twice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy hid a resend whose first copy had committed. Another writer of the gateway wrote, the log was trimmed, and the outbox sent the transfer under a new ID.

**Cause:** The search before a renewal ignored an answer that the log could not tell.

**Fix:** After such an answer, a transfer that was refused through a silent proxy is in doubt. The `too_old` that calls for the renewal does not count as such a refusal.

**Test:** `TestARelayedRefusalLeavesNoNewIDIfTheLogCannotTell` failed without it.

**Cost:** Behind a silent proxy and under a shared name, a refused transfer can end `too_old`.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestWhatMayHaveCommittedLongAgoIsNeitherSentAgainNorFailed` demands that a `too_old` transfer is not sent again, and `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` hides commits behind refusals in logs that forget IDs.
