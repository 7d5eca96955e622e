# One failed lookup stranded transfers as `too_old`

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Behind a silent proxy, one 502 left 320 of 1,500 transfers `too_old` that had never committed.

**Cause:** [The question for the log's end](relayed-transfer-is-still-renewed.md) took any failure but `no_leader` for an answer. The writes then left with no position to prove anything by.

**Fix:** Five failures in a row hold the writes back. After that, or at once if a proxy forbids the lookup, they leave, since a proxy may pass only writes.

**Test:** `TestAGatewayThatAsksFirstIsHeldBackForGoodOnlyForLackOfALeader` failed without it.

**Cost:** A proxy that fails every lookup delays the first write by five tries.

## Its test today

An outbox no longer needs to prove that a transfer never left. `TestWritersThatShareANameDrainBehindATrim` drains two backlogs after another writer's later ID has been trimmed. **The harm is possible again past the horizon,** since no ID is renewed. By default that is seven days after the trim, and `test/known/bugs/horizon-passes-a-reported-backlog.py` shows it with `--remember-ids 0`.
