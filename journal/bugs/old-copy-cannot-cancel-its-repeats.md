# An old copy could not cancel its repeats

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After a trim and a restart, `DELETE` answered `already_sent` for 20 repeats that had never left.

**Cause:** Any trimmed sign put all the transfers of earlier starts in doubt.

**Fix:** Only those below the sign are doubted, since what a copy shares with its original comes before all that it lacks.

**Test:** `TestAnOldCopyCancelsItsRepeatsAfterATrimAndARestart` failed without it.

**Cost:** Nothing.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. So a repeat is harmless, and needs no cancelling. `TestAnOldCopyAndAnEmptyFolderNeitherPayAgainNorRevive` repeats and then cancels a paid transfer at an old copy. `TestARepeatThatWaitsInAnOldCopyIsNotSent` has a repeat that release 0.4.0 took.
