# A cursor of another filter skipped records

A model that had not written the code found it.

## How it showed

February, read from January's cursor, gave one of its two records and exited with 0. Another gateway's cursor gave none of four.

## Cause

A cursor did not say which records it had passed over.

## Fix

A cursor has [a tag of its filter](../tags-in-cursors.md), which validators and `weir read --backup` check.

## Test

`TestACursorIsTakenOnlyWhereItHasPassedNoRecordOver`, `TestACursorKeepsItsFilterThroughABackupAndARestore`, and a case of both clients in `clients/conformance`. The script is `test/known/fixed/cursor-of-another-filter-skips-records.py`.

## Cost

A cursor of a wider range is refused too, unless the bounds that differ began months.
