# An outage made an outbox skip the check of its folder

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A snapshot or an emptied folder that started while two validators hung paid 20 of 20 references again.

**Cause:** `blocksLookups` took two failed lookups for a proxy that blocks them, and stored that the check was done. An unknown gateway, a bad signature, an old validator and a search that ran out of tries ended the check too.

**Fix:** Only a validator's `not_found` for the whole rest of the log ends the check. The search has no limit on tries; `findEnd` bounds it by a position, so that it cannot chase a busy second writer. The folder keeps a floor under its future IDs, which follows the clock, so the search covers little more than the time for which the outbox was down.

**Test:** `TestNothingIsSentUntilAValidatorHasAnswered` failed when an error counted as an answer. It replaces a test that demanded sending behind a proxy that blocks lookups.

**Cost:** An outbox sends nothing behind such a proxy, or to validators of release 0.2.0, and `problems` says why. An idle outbox writes to its journal once a minute.

**A test that changed:** `TestAProxyThatPassesNoLookupHoldsOnlyACopy` had an outbox send after a plain restart, behind a proxy that passed no lookup. A snapshot is the same bytes, so that assertion was this bug. Its successor keeps the rest: a running outbox goes on sending, and a copy is held and says why. It adds that a snapshot is held too, and that both send once lookups pass.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` starts old and empty folders during outages. `TestAReferenceFromBeforeTheUpgradeIsNeverPaidAgainOrCalledCancelled` does so for references from before those IDs.
