# The list for closing a month left out a backlog that had been refused

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox sent its whole backlog in one request, a rush refused most of it, and the line dropped. `weir status --unsettled` did not name the merchant.

## Cause

A report does not count the writes of its own request, and [the list](status-cannot-name-every-quiet-outbox.md) looked at the age of the oldest write only if some were counted.

## Fix

It goes by that age alone, and `--gateway` says that writes were under way.

## Test

`TestEveryGatewayThatMayHoldATransferFromBeforeADeadlineIsListed`. The script is `test/known/fixed/unsettled-omits-an-outbox-whose-backlog-was-refused.py`.

## Cost

An outbox that has just sent an old backlog stays listed until its next report has spread. The total under `Waiting` still leaves out writes that were under way.
