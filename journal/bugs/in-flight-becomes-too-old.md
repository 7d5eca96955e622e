# Overtaken transfers ended too old, and never reached the log

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After a kill and a trim, 320 to 384 of 3,000 accepted transfers read `too_old` and were not in the log.

**Cause:** Later transfers had committed first. A tombstone keeps only the highest ID, so the log could not speak of the lower ones, which were in doubt.

**Fix:** The outbox sends in order by default, so what has committed is a prefix, and a sole writer's `too_old` transfer is in the log. An ordered outbox used to renew the IDs behind one that was too old, which an old copy could then have committed too. Now it renews only an ID that the log has barred.

**Test:** `TestByDefaultNoTransferIsOvertaken` and `TestAnIDThatTheLogHasNotBarredIsNotRenewed` failed without their parts.

**Cost:** With 128 callers and 200,000 transfers on a busy machine, one outbox made 20,000, 28,000 and 38,100 commits a second in order, and 24,800, 35,800 and 35,400 without, in alternate runs. The noise is larger than the difference. Each old ID now takes two round trips. A transfer that a proxy turns down holds up the rest. [A month-end of ordered gateways](../cost-of-the-fixes.md#ordered-gateways) kept its goodput, at about 70% more CPU and a p99 of 133 to 170 ms in place of 85.

## Its test today

`TestNoTransferIsOvertaken` has the order. **The harm is possible again past the horizon,** since no ID is renewed. By default that is seven days after the trim, and `test/known/bugs/horizon-passes-a-reported-backlog.py` shows it with `--remember-ids 0`.
