# A restart made a lost transfer too old

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A restore made a transfer `lost`, later ones committed, and the log was trimmed. After a plain restart of the outbox, the transfer ended `too_old` when it was put again.

**Cause:** A start asked about every position past the outbox's newest commit. Another gateway's trimmed record lay there, and a tombstone gives only the highest ID, so [a snapshot's original](own-later-id-hides-a-snapshots-sends.md) might have sent the transfer.

**Fix:** Each [check-in](idle-outbox-misses-a-recovery.md) of a folder that is known to be current stores the log's last position, and a stop makes one more. Whatever a later run sends lies past that, so a start asks only from there. The doubt now needs a trim of records that came after the outbox last reached the log. There a snapshot and a restart leave the same folder and the same log, so `too_old` is the only true answer.

**Also considered:** Sending every overtaken transfer under its renewed ID would end that doubt too, but an older copy of the folder would then send the first ID and pay twice.

**Test:** `TestARestartAfterATrimLeavesALostTransferItsNewID` failed without it.

**Cost:** One small synced change in the journal at each check. A stop with transfers waiting can take a second longer.

## Its test today

`TestThreeOutboxesPayEachTransferOnceThroughEveryFault` resends undone transfers and puts lost ones again, amid trims and restarts. It allows no `too_old` while the log remembers IDs. **The harm is possible again past the horizon,** since no ID is renewed. By default that is seven days after the trim, and `test/known/bugs/horizon-passes-a-reported-backlog.py` shows it with `--remember-ids 0`.
