# The archive forgot damage that a trim had found

It was found by a black-box test by a model that had not written the code.

## How it showed

A lost object left the status after ten seconds. A salvage then lost 50 records that the cluster had held all along.

## Cause

Each round reported only what it met, and the problem itself ended the trim's request. A mend also gave up on any object that began before the log's start.

## Fix

Such damage moves the scrub's replicated place there, and the scrub stays until the object is back. A mend uploads the part that the log holds, and lists only the rest under the old name.

## Test

`TestDamageThatATrimFindsIsReportedUntilTheObjectIsBack`, which failed before the fix.

## Cost

Retention is held until the object is put back or another location is set.
