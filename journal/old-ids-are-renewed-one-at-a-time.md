# Old IDs are renewed one at a time (open)

**Found by:** The outbox's own check under random faults.

**How it showed:** On a busy machine, seed 6017 of `test/outbox` gave up on a backlog of some thousands whose IDs were too old. It was draining at roughly 70 a second.

**Cause:** An ID is renewed only once a write has shown that the log bars it, and an ordered request ends at the first such write. So each transfer takes two round trips. [Unordered outboxes](unordered-outbox-outlives-retention.md) used to learn of hundreds at once, and now share this path.

**Fix:** None. Nothing is lost, and it needs a second writer of the gateway or a kill, and a trim.

**Also considered:** A lookup's `too_old` is not final, so renewing on it would let an old copy pay twice. Writing many unordered could commit one ahead of its turn. A `too_old` that named the gateway's limit would settle all below it at once, and needs a change to the protocol. We have built none of these.

**Test:** `test/known/bugs/old-ids-are-renewed-one-at-a-time.py` shows it.

**Cost:** Nothing.
