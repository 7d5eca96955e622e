# Under a deadline, a transfer that another outbox had paid got no answer

A model that had not written the code found it. No release had it.

## How it showed

Two outboxes held one transfer, and the first paid it. The second could not send it, since bundles had been turned off or its proxy refused the size. It answered 202 for ever.

## Cause

The log said that it held the ID, so the client sent the write for the whole answer, and that was refused each time. Only the outbox's ordered way of sending looked such a transfer up.

## Fix

Both ways share that lookup. A proxy's refusal now ends the call under a deadline too, so that the lookup gets its turn.

## Test

`TestATransferThatCannotBeSentGetsTheAnswerThatTheLogHolds` failed without it. `TestATransferThatAProxyWillNotTakeExpiresInItsTime` shows that an unpaid one still expires within a second of its deadline.

## Cost

A transfer that cannot be sent costs a lookup at each try, until it expires.
