# A transfer that a restore had undone ended too old

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A restore undid a transfer while its outbox was stopped. Another writer of the gateway then wrote, and the log forgot that ID. The transfer ended `too_old`, though the outbox had its payload.

**Cause:** A recovery named only the last position that is surely unchanged. A salvage or a forced recovery may keep later records too, so the outbox had to doubt each transfer past it.

**Fix:** A recovery now also says whether the log ended there, as `cut`. If every recovery since the outbox's epoch was such a cut, its later transfers are surely undone, and may get a new ID. The check of the folder still guards against an old copy.

**Test:** `TestATransferThatARestoreHasSurelyUndoneGetsANewIDIfItsOwnIsTooOld` failed without it.

**Cost:** One more field in the stored recovery, which release 0.3.0 carries along unread. After a salvage, or a recovery by 0.3.0, the log cannot tell, and the answer stays `too_old`.

## Its test today

`TestThreeOutboxesPayEachTransferOnceThroughEveryFault` resends undone transfers and puts lost ones again, amid trims and restarts. It allows no `too_old` while the log remembers IDs. **The harm is possible again past the horizon,** since no ID is renewed. By default that is seven days after the trim, and `test/known/bugs/horizon-passes-a-reported-backlog.py` shows it with `--remember-ids 0`.
