# A busy old outbox made the new one give up all that it had accepted

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox of 0.4.0 paid 17,000 transfers while a new one waited for level 4. The new one's unrelated transfer became `too_old`.

## Cause

The search kept every digest in memory, and so stopped at 16,384 and assumed the worst.

## Fix

It compares the rows with 16,384 payments at a time, and goes on until no row is at risk or the log ends.

## Test

`TestABusyOldOutboxStrandsNoOtherTransfer`. The script is `test/known/fixed/busy-old-outbox-strands-unrelated-transfers.py`.

## What else was weighed or tried

Searching during the wait would need either every digest on disk, or a bar that turns down late repeats.

## Cost

At level 4 the outbox sends nothing until it has asked two questions for each old payment. Trimmed payments still strand what waited.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
