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

**What stays open:** The first copy may still be on its way when the lookup finds nothing, as at a paused validator. `held-first-copy-commits-after-a-cancellation` shows that. gRPC has no such header. No wait bounds a paused validator, so the only full cure is never to cancel or renew what was refused through a silent proxy. That breaks the promise to cancel what was only refused, for everyone whose proxy keeps the documented rules, as the script of [cancel-spoils-other-cancels](cancel-spoils-other-cancels.md) has it. A record under the transfer's ID would bar it for good, but readers would have to know to ignore that.
