# A hidden resend made an outbox pay twice, or cancel a paid transfer

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy repeated a request that had committed, without saying so, and passed on the repeat's refusal. After a trim the outbox renewed the ID and paid again. `DELETE` also called the transfer `cancelled`.

**Cause:** A refusal was taken to speak for every copy of a request.

**Fix:** This is mended only in part. Before it renews an ID, the outbox asks the log for a later ID from just below it. If that is one of its own that seems unsent, it doubts what waits. That covers a gateway's only outbox. We considered never renewing a refused ID, but one refusal in a rush would then strand a lost transfer that was put again. The false cancellation remains, and so does the renewal where another writer's ID hides the outbox's.

**Test:** `TestARefusedTransferThatHasCommittedIsNotRenewed` failed without it.

**Cost:** One more lookup and write before the first of a row of renewals.

**Why the false cancellation stays:** A repeat that reaches a validator which never saw the first copy is the same, byte for byte, as a first attempt, and so is its refusal. Neither side can tell that a proxy is there. With no majority, the log cannot be asked either. So the outbox could only refuse to cancel any transfer that has been refused, which ends that ability for all who have a sound proxy or none.
