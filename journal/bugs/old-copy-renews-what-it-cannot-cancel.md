# An old copy renewed a repeat that it had refused to cancel

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Under the notice that the log cannot tell, `DELETE` of a repeat answered `already_sent`. Once the notice was deleted, the transfer was paid again under a new ID.

**Cause:** The doubt ended with the notice. After a restore, [a clean cut](undone-transfer-ends-too-old.md) also overrode the doubt of a folder that knew itself to be a copy.

**Fix:** A `DELETE` under that notice marks the row as sent for good, and the notice says to make one. A cut no longer overrides a copy's doubt. Deleting the notice with no `DELETE` still vouches for the folder.

**Test:** `TestAnOldCopyRenewsNothingThatItWouldNotCancel` failed in one form without each part.

**Cost:** Such a transfer can end `too_old` though it never left.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. So a repeat is harmless, and needs no cancelling. `TestAnOldCopyAndAnEmptyFolderNeitherPayAgainNorRevive` repeats and then cancels a paid transfer at an old copy. `TestARepeatThatWaitsInAnOldCopyIsNotSent` has a repeat that release 0.4.0 took.
