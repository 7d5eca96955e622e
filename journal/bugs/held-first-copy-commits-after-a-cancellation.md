# A first copy that was held up committed after a cancellation

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy gave up on a paused validator, sent the write again without saying so, and passed on the refusal. The outbox cancelled the transfer, and the first copy then committed.

**Cause:** [A lookup's `not_found`](hidden-resend-reads-as-refused.md) confirmed the cancellation, though it says nothing of a copy that is still on its way.

**Fix:** A transfer that has left through such a proxy is [in doubt](relayed-transfer-is-still-renewed.md), and `DELETE` answers `already_sent`. So that this does not take all that waits in an outage, the gateway first asks for the log's end, and no write leaves while the answer is `no_leader`. Those transfers are cancelled at once again, where they had been `unconfirmed`, and `weir write` exits with 3 for them again.

**Test:** `TestAFirstCopyThatIsHeldUpCommitsNoCancelledTransfer` and `TestATransferThatIsPutInAnOutageIsCancelledAtOnceBehindAnyProxy` failed without it, and so did the exit code 3 in `TestAHiddenResendDoublesNoLineOfWeirWrite`.

**Cost, and why it cannot be avoided:** Behind a silent proxy, or with validators of 0.3.0, a write that has left and is refused cannot be cancelled, and `weir write` exits with 4 for it. That is what a rush refuses, and what leaves in the first second of an outage. A sound proxy and one that holds a first copy give the client the same bytes, and the log is the same too until that copy arrives. No wait bounds a paused validator. So "cancelled means never in the log" and "what was only refused is cancelled" cannot both hold there, and the first is about money. Only a deadline that the leader enforces on each write would keep both, which is a new protocol. `test/known/bugs/relayed-refusal-cannot-be-cancelled.py` shows the cost.

## Its test today

Only a void in the log now cancels a transfer. The proxy in `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` refuses a write and delivers its copy up to 20 s later, and the log must bear out each `cancelled`.
