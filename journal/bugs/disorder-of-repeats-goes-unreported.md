# An outbox did not report that a restore had put its repeats out of order

Found by [seeded runs of three outboxes](../the-last-four-losses.md#the-order-of-an-outbox-that-is-away), in 4 of 576 disorders.

## How it showed

An outbox held a charge and a refund, and another had paid the refund. After a restore the refund came first, and `store/REVERSED` said nothing.

## Cause

`noteResent` compares each payment only with the last that it has heard of, so it needs them in the order of their keys. Four things upset that.

- The lookups of claimed payments ran side by side, and each was stored as it ended.
- A claimed payment was stored while an earlier write was still under way.
- A lookup that began before a second restore was stored after it, ahead of rows that this had undone.
- A second restore made the outbox forget the last payment, even if the log had kept that.

## Fix

`releaseClaim` waits for earlier payments, and stores its lookups in order, as far as the first that is missing or of another epoch. A restore in the midst of another's resends leaves the last payment noted, if the log has kept it.

## Test

`TestAnOutboxReportsADisorderWhicheverAnswerItHearsFirst` has all but the third, and each case failed in 10 runs of 10. The third is a race within one simulated moment. One of the seeded runs met it 14 times in 200 before its fix, and never in 200 after.
