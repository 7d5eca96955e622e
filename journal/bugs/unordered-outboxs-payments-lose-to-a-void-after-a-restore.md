# After a restore, an unordered outbox's payments lost to a void

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox with `--ordered=false` held a transfer that was too large for its proxy, and paid a later one. After a restore, a repeat of that one was too old at the other outbox, whose void won.

## Cause

Every row from the first unpaid one on waited for the other outboxes' voids, paid ones too. The outbox looked only at its first waiting row to say what it had to send again, so the others did not wait for it.

## Fix

In an unordered outbox, a payment that is sent again passes the transfers that wait for voids, and the outbox announces it wherever it is.

## Test

`TestAPaymentThatPassedAnOversizedTransferGoesBeforeTheVoidOfItsRepeat` failed without it. The script is `test/known/fixed/unordered-outboxs-payments-lose-to-a-void-after-a-restore.py`.

## What else was weighed or tried

Announcing payments that still wait would have two outboxes wait for each other. An ordered outbox keeps its order, so a folder that paid out of order and is then started as ordered still has the old wait.

## Cost

One search of an unordered outbox's backlog after each restore.
