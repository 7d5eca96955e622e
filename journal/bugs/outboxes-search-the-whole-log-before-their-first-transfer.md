# Below level 4, each outbox had the whole log searched before its first transfer

Found by a black-box test by a model that had not written the code.

## How it showed

200 outboxes started with `--old-outboxes-stopped` on a log of a million records. For 10 s, under a tenth of their sales committed.

## Cause

The search for old IDs began at the first position, and had no limit. No release had it.

## Fix

It begins where the log ended at the folder's first contact, if that came within 10 s of its start. A search that shows nothing within 3 s is given up, and the next waits 30 s.

## Test

`TestALongLogHoldsUpNoTransferBelowLevel4`. The run with 200 outboxes was not repeated.

## Cost

On a long or busy log, a wrong flag can go unnoticed, as it always did in 0.5.0.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
