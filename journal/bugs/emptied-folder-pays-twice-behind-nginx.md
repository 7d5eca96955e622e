# One paused follower behind nginx made emptied folders pay twice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Behind the shipped nginx file, with one follower paused, 6 or 7 of 60 emptied folders paid again.

**Cause:** Two timeouts passed for a proxy that blocks lookups, as in [old-folder-check-skipped-in-outage](old-folder-check-skipped-in-outage.md).

**Fix:** An empty folder no longer starts, and a timeout is no answer. The script was also run with 60 snapshots in place of the empty folders, and none paid twice.

**Test:** `TestAnEmptyOrMissingFolderDoesNotOpen` and `TestNothingIsSentUntilAValidatorHasAnswered`.

**Cost:** Nothing more.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestAnOldCopyAndAnEmptyFolderNeitherPayAgainNorRevive` repeats a paid transfer at an empty folder, and `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` does so amid trims, outages and timeouts.
