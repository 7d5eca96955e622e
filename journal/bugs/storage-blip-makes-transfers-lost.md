# A short loss of the disk made transfers lost

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A device that was away for a tenth of a second made 32 to 259 transfers `lost`.

**Cause:** The same as in [read-outage-loses-transfers](read-outage-loses-transfers.md).

**Fix:** The same.

**Test:** `TestReadsThatFailForAWhileCostNothing` and `TestFilesThatCannotBeReadAreKeptUntilTheyCan`.

**Cost:** The outbox exits, and its supervisor starts it again.
