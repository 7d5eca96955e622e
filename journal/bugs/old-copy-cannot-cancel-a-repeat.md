# An old copy that has been found out cannot cancel a repeat

**Found by:** A search for the same mistake as in [another bug](cancelled-repeat-is-paid-again.md). **It is open.**

**How it shows:** A snapshot holds a transfer from a start that had not reached the log. The outbox goes back to it in an outage, takes the repeat of a later payment, and is restarted. It writes `OUTDATED`, but `DELETE` of the repeat answers `already_sent`. Once the notice is deleted, the repeat commits.

**Cause:** The first later ID in the log is one that the copy shares with its original. That does not show where the shared transfers end, so the outbox doubts all those of earlier starts, with its own repeats.

**What could fix it:** The search could go on to the first ID that the copy lacks, which may take a request for each shared transfer. Or `DELETE` could make such a transfer `too_old`, as it does under the other notice, though the log may well hold it. We tried no code for either.

**Test:** `test/known/bugs/old-copy-cannot-cancel-a-repeat.py` shows it. With `--control` there is no restart, and the repeat is cancelled.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. So a repeat is harmless, and needs no cancelling. `TestAnOldCopyAndAnEmptyFolderNeitherPayAgainNorRevive` repeats and then cancels a paid transfer at an old copy. `TestARepeatThatWaitsInAnOldCopyIsNotSent` has a repeat that release 0.4.0 took.
