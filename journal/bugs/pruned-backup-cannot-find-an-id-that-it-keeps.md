# A pruned backup denied an ID that it kept

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir read --backup --id` said that the backup held no such write, in the same words for a paid transfer and an unpaid one.

## Cause

The search read only objects of records.

## Fix

It goes on among the IDs before the first record, and answers with the position, with `not_found`, or with `too_old` if a limit covers the ID. Validators search an archive that began at a trim point in the same way, within their limit of objects.

## Test

`TestALookupKnowsAllThatTheIDsBeforeTheFirstRecordDo`, which failed before the fix.

## Cost

Such a lookup may read all of the saved IDs.
