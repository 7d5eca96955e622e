# A revoked key took a merchant off the list for closing a month

Found by a black-box test by a model that had not written the code.

## How it showed

An empty outbox with a revoked key made `weir status --unsettled` drop the merchant.

## Cause

The report of a retired key cannot lower the figures, but it still counted as recent word from an outbox.

## Fix

Such a report is marked, and keeps its gateway on the list.

## Test

`TestEveryGatewayThatMayHoldATransferFromBeforeADeadlineIsListed`. The script is `test/known/fixed/revoked-key-settles-a-merchant.py`.

## Cost

None.
