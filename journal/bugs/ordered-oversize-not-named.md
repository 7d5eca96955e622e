# An ordered outbox did not name a transfer that was too large

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Behind a proxy that answered 413, `problems` was empty for a minute, and then named no reference.

**Cause:** `WriteOrdered` ignored `SkipIfTooLarge`, and tried for ever.

**Fix:** It ends at such an entry. The outbox names it, and tries again every two seconds.

**Test:** `TestATransferThatIsTooLargeForAProxyIsNamedWhileItHoldsUpTheRest` never finished without it.

**Cost:** Nothing.
