# A hidden resend made an outbox pay twice, or cancel a paid transfer

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy repeated a request that had committed, without saying so, and passed on the repeat's refusal. After a trim the outbox renewed the ID and paid again. `DELETE` also called the transfer `cancelled`.

**Cause:** A refusal was taken to speak for every copy of a request.

**Fix:** A validator's answer to a batch that has not committed names the port from which the request came, or says that a proxy has sent `Weir-Proxy`. If neither matches, the Go client marks the entries `Relayed`.

- The outbox [withdraws](snapshot-cancels-in-an-outage.md) such a transfer at a `DELETE`, and cancels it only if a linearizable lookup does not find it.
- `weir write` counts such a refusal as in doubt, so it exits with 4 and keeps its note.
- Before the outbox renews an ID, it asks the log for a later ID from just below it. If that is one of its own that seems unsent, it doubts what waits.

**Test:** `TestAHiddenResendCancelsNoTransferThatHasCommitted`, `TestAHiddenResendDoublesNoLineOfWeirWrite` and `TestARefusedTransferThatHasCommittedIsNotRenewed` failed without their parts. `TestARefusedTransferIsCancelledAtOnceUnlessAProxySaysNothingOfResends` shows that the others lose nothing.

**Cost:** Behind a proxy that sends no `Weir-Proxy`, or with validators of 0.3.0, the cancellation of a refused transfer waits for a leader, and `weir write` exits with 4 where it gave 3. One more lookup and write come before the first of a row of renewals.

**What this left open:** The first copy could still be on its way when the lookup found nothing. [A later fix](held-first-copy-commits-after-a-cancellation.md) has replaced the withdrawal.

## Its test today

Only a void in the log now cancels a transfer. So no refusal settles anything, whatever the transport or proxy. `TestARefusedTransferThatHasCommittedIsNotCancelled` hides a commit behind a refusal, and `TestAProxysRefusalNeitherCancelsNorDoublesAWrite` also repeats `weir write`.
