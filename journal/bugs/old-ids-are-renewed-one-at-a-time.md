# Old IDs were renewed one at a time

**Found by:** The outbox's own check under random faults.

**How it showed:** On a busy machine, seed 6017 of `test/outbox` gave up on a backlog of some thousands whose IDs were too old. It was draining at roughly 70 a second.

**Cause:** An ID is renewed only once a write has shown that the log bars it, and an ordered request ends at the first such write. So each transfer takes two round trips. [Unordered outboxes](unordered-outbox-outlives-retention.md) used to learn of hundreds at once, and now share this path.

**Fix:** The leader checks all the IDs of an ordered request at once, and each `too_old` among its answers is final. The client used to overwrite all but the first with `out_of_order`. `Entry.TooOld` now keeps them, and the outbox sends a whole request while it is among old IDs.

**Also considered:** A lookup's `too_old` is not final, so renewing on it would let an old copy pay twice. Writing many unordered could commit one ahead of its turn. A `too_old` that named the gateway's limit would settle all below it at once, and needs a change to the protocol.

**Test:** `TestOldIDsAreRenewedManyAtATime` failed without it.

**Cost:** Nothing.

## Why it needs no test

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. A backlog goes out in whole requests under its own IDs.
