# A transfer that was too large for a proxy could not be cancelled

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy answered 413 to one transfer, which held up an ordered outbox. `DELETE` answered `already_sent`. With `--ordered=false` later transfers passed it, and it ended `too_old` once the log had forgotten one of those.

**Cause:** A proxy's word does not prove that no validator has seen a request, so the transfer was in doubt.

**Fix:** Before a payload that is larger than any that has reached a validator, the outbox's client sends a blank of the same size, with no ID and no signature. If that gets a 413, the transfer has not left. So it can be cancelled, or get a new ID. A transfer that is in doubt all the same, as when a limit has just been lowered, is looked up before each try, so that a void payload under its ID cancels it.

**Also considered:** Believing a 413 after a lookup would trade this stall for a wrong `cancelled`, behind a proxy that has forwarded the request.

**Test:** `TestATransferThatIsTooLargeForAProxyCanBeCancelled` and `TestATransferThatOthersHavePassedAtAProxyGetsANewID` failed without the blank, and `TestAnotherPayloadUnderItsIDCancelsATransferThatIsTooLargeForAProxy` without the lookup.

**Cost:** Each payload of over 4 KiB that is the largest since the start is uploaded twice, and validators count one invalid write for it.
