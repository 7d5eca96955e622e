# One sale from a fast clock stopped an upgraded outbox for seven searches of the whole log

Found by a black-box test by a model that had not written the code.

## How it showed

After a sale that was dated 15 s ahead, every transfer waited: 45 s on a log of 600,000 records. No release had it.

## Cause

The limit of 20 s was looked at only when a search found an old ID.

## Fix

It now ends the searches themselves (`outbox/screen.go`). Validators also [search faster](outbox-searches-the-whole-log-at-level-4.md).

## Test

`TestAFastClockHoldsTransfersUpOnlyBrieflyOnALongLog`. The script is `test/known/fixed/fast-clock-stops-an-outbox-for-seven-searches-of-the-log.py`.

## Cost

On a long log at validators of 0.5.0, the search may end before it has seen the last old payments.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
