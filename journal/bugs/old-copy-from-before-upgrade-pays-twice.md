# A copy from before the upgrade paid twice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A copy of a folder of release 0.2.0 paid 60 of 60 later references again.

**Cause:** The folder's own later IDs had no tag, so they passed for another writer's, and the search gave up after 16.

**Fix:** Until a converted folder has been checked, every later ID of its gateway counts.

**Test:** `TestAConvertedFolderTakesAnyLaterIDForItsOwn` failed without it.

**Cost:** A converted folder whose name is shared may get one needless notice.

## Its test today

`TestAReferenceFromBeforeTheUpgradeIsNeverPaidAgainOrCalledCancelled` puts and cancels paid references at an upgraded old copy, both before and after the log has answered.
