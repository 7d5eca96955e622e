# An outbox reported a disorder that a restore had not caused

A model that had not written the code found it. No release had it.

## How it showed

One outbox paid a sale, a second paid another, and the first sale was then repeated at the second outbox. After a restore the log had both in their old order, but `store/REVERSED` called them out of order.

## Cause

The outbox compared the new positions only with the order in which it had taken the transfers. A late repeat is taken later and paid earlier from the start.

## Fix

Two payments that stood in the same order before the restore are no disorder. The next payment is then still compared with the one before that pair's second, so the pair hides nothing.

## Test

`TestALateRepeatThatKeepsItsPlaceIsNoDisorder` failed without it. `TestAnOutboxReportsADisorderWhicheverAnswerItHearsFirst` is unchanged.
