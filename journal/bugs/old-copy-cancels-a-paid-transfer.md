# A copy of a 0.2.0 folder cancelled paid transfers

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With the cluster out of reach, `DELETE` called 20 committed transfers `cancelled`, and gave a final 404 for a later one.

**Cause:** A converted store has no earlier birth time, so nothing put it in doubt.

**Fix:** `noteStart` doubts all that was converted, and unknown references wait for the check.

**Test:** `TestAConvertedFolderIsInDoubtLikeAnyCopy` failed without it.

**Cost:** Transfers that wait at a conversion can no longer be cancelled.

## Its test today

`TestAReferenceFromBeforeTheUpgradeIsNeverPaidAgainOrCalledCancelled` puts and cancels paid references at an upgraded old copy, both before and after the log has answered.
