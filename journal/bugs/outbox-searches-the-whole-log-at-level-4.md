# Without `--old-outboxes-stopped`, an outbox had the whole log searched before it sent

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox was restarted without the flag, after the upgrade and two million more records. Its next sale waited 53 s, with no problem listed. Release 0.5.0 has it too.

## Cause

The first start at level 4 without the flag searched all that followed the folder's first start, even if no transfer of that time waited. A validator unpacked each of the gateway's records for that.

## Fix

After 3 s, an outbox in which no such transfer waits bars the names from before level 4, and ends the search (`outbox/handover.go`). Otherwise it lists a problem. Validators look only at the IDs, and skip those that are older than the question.

## Test

`TestALongLogHoldsUpNoLaterTransferOnceTheFlagIsGone`. The script is `test/known/fixed/outbox-searches-the-whole-log-at-level-4.py`.

## Cost

On a long log, a name from before level 4 that comes only afterwards is `too_old`. Transfers that have waited for level 4 still need the whole search.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
