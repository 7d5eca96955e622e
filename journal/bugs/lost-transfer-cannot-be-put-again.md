# A lost transfer that was put again became too old

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After a trim, a transfer that had never been sent, or that a restore had undone, was put again and ended `too_old`.

**Cause:** `Put` marked every revived row as sent.

**Fix:** It keeps the row's exposure. A lookup that finds nothing in a new epoch gives the row the exposure `undone`, which allows a new ID but no cancellation, and ends at the next recovery. Undone transfers that still have their payloads are not looked up, so under a shared name they can still end `too_old`.

**Test:** `TestALostTransferThatHasSurelyNotCommittedGoesThroughWhenItIsPutAgain` failed in both forms without it.

**Cost:** A row has one more value of exposure, which release 0.3.0 reads as sent.

## Its test today

`TestThreeOutboxesPayEachTransferOnceThroughEveryFault` resends undone transfers and puts lost ones again, amid trims and restarts. It allows no `too_old` while the log remembers IDs. **The harm is possible again past the horizon,** since no ID is renewed. By default that is seven days after the trim, and `test/known/bugs/horizon-passes-a-reported-backlog.py` shows it with `--remember-ids 0`.
