# A late DELETE cancels a payment that waits for its turn

Found by a model that had not written the code, before the release.

## How it shows

An outbox calls another's sale `committed`, and pays its refund. After a restore, both wait there for 30 s. A repeated `DELETE` at that outbox cancels either at once, and no outbox reports it. In three runs with late requests, it undid 15 or more of 20 payments.

## Cause

An outbox let a caller cancel its own undone payment, and that void needed no turn. The window had been the moment until the resend, and the turn for found payments made it 30 s.

## Fix

A payment that waits again cannot be cancelled, and the `DELETE` gets 202 until it can get `already_sent`. We first answered 503, which a caller cannot tell from an outbox that has forgotten the transfer. The void of one that is `lost` waits for its turn like any other. `TestALateCancellationDoesNotUndoAPaymentThatWaitsForItsTurn` checks it.
