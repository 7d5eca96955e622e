# A repeat was paid although it was cancelled as the notice said

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A snapshot took the repeat of a paid reference during an outage, and was restarted. It then wrote the notice that the log cannot tell whether it is an old copy. `DELETE` answered `already_sent`, and once the notice was gone the repeat committed.

**Cause:** A transfer from an earlier, unchecked start may be shared with the original, so it cannot be called cancelled. `DELETE` only kept it from a renewal. But it may as well be the copy's own, whose fresh ID the log takes.

**Fix:** `DELETE` makes such a transfer `too_old`, which is never sent and does not say that it has not committed. The finder's script then passed, with validators of 0.4.0 and of 0.3.0.

**Test:** `TestARepeatFromAnUncheckedStartIsNotSentOnceItIsCancelled` failed without it.

**Cost:** The transfer counts among the outbox's problems until it is pruned, and a person must look for its payload. The lineage in the store has a new field, `unvouched_own`, which only that notice sets.

**A second find:** A restart while the notice stood moved that field past the repeat, which was then paid again. It now stays while a notice stands. `TestARestartUnderTheNoticeLetsNoCancelledRepeatThrough` failed without that.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. So a repeat is harmless, and needs no cancelling. `TestAnOldCopyAndAnEmptyFolderNeitherPayAgainNorRevive` repeats and then cancels a paid transfer at an old copy. `TestARepeatThatWaitsInAnOldCopyIsNotSent` has a repeat that release 0.4.0 took.
