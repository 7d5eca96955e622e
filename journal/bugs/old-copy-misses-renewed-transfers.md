# An old copy missed transfers that had been renewed

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A snapshot whose original had since paid its transfers under new IDs got no notice. It cancelled one that was paid, and paid another again.

**Cause:** No search finds a renewed ID, but the other writer's trimmed ID that had caused the renewal used to give a notice. [Passing over other writers](shared-name-holds-a-restart.md) ended that, since it counted only the folder's UUIDv7s.

**Fix:** A renewed ID counts towards its folder's highest, as the ID that it replaces.

**Test:** `TestAnotherWritersTrimmedIDCountsOnceAFoldersLaterOneHasBeenRenewed` failed without it.

**Cost:** An unused folder again gets the notice if another outbox of its gateway has renewed later transfers. `TestWritersThatShareANameDrainPastTheHorizon` therefore drains its two in the order in which they were made.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. For a folder of release 0.4.0, `TestARepeatThatWaitsInAnOldCopyIsNotSent` demands that a transfer which the original renewed reads `committed`, and is paid once.
