# With validators of 0.3.0, an outbox that shares its name can strand refused transfers

**Found by:** A black-box test by a model that had not written the code, which once saw 78 transfers end `too_old` with no proxy. **It is open.**

**How it shows:** We took the majority away as transfers left, so that they were refused. With the outbox paused, another writer of the gateway then committed, and the log was trimmed. In each of three rounds, 2 to 5 of 78 transfers ended `too_old`. With validators of this release none did. Backlogs that met constant trims and no outage lost none under either release. We do not know that the first case came about in the same way.

**Cause:** A validator of 0.3.0 does not state the port of its peer, so [each of its refusals may hide another copy](held-first-copy-commits-after-a-cancellation.md). Once the log has forgotten the positions at which that copy could have committed, nothing can tell.

**Why it stays:** Its answer is the same, byte for byte, with no proxy and with one that has hidden a resend. Renewing the ID would bring back [a double payment](relayed-transfer-is-still-renewed.md). The transfers are named in `problems`, and the upgrade steps put the validators first.

**Test:** `test/known/bugs/relayed-refusal-cannot-be-cancelled.py` shows the doubt behind it.

## Its test today

An outbox no longer needs to prove that a transfer never left. `TestWritersThatShareANameDrainBehindATrim` drains two backlogs after another writer's later ID has been trimmed. **The harm is possible again past the horizon,** since no ID is renewed. By default that is seven days after the trim, and `test/known/bugs/horizon-passes-a-reported-backlog.py` shows it with `--remember-ids 0`.
