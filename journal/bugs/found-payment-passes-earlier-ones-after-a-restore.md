# A payment that another outbox had found passed its earlier ones after a restore

Found by a run of real processes with several outboxes and a restore.

## How it showed

Two outboxes each paid a sale, a charge and a refund, and callers looked each sale and refund up at the other. After a restore, a refund committed before its charge, with no notice. Release 0.6.0 kept the order.

## Cause

A found payment waits for the second turn, and it held up every row behind it. So each outbox's own payments waited for the very turn in which the other sent those that it had found.

## Fix

A found payment holds up none of the outbox's own (`setsAside` in `outbox/turns.go`). A `PUT` makes it the outbox's own, at the end of its order. The check for disorder that followed only a salvage now follows every restore.

## Test

`TestOutboxesThatHaveLookedAtEachOtherKeepTheirOrdersAfterARestore`, `TestAFoundRefundTakesItsPlaceInTheOrderWhenItIsPut` and `TestAnOutboxThatWasAwayReportsThatAFoundPaymentHasPassedItsEarlierOne`. The script is `test/known/fixed/found-payment-passes-earlier-ones-after-a-restore.py`.

## Cost

A refund can pass a charge that its outbox had only found, as in 0.6.0. If the owner is away, the disorder is reported and not prevented (`test/known/bugs/found-payment-passes-those-of-an-outbox-that-is-away.py`).
