# The archive never got consumers' last cursors

It was found by a black-box test by a model that had not written the code.

## How it showed

A worker read 50 records after the last write. A restore 75 s later delivered them all again.

## Cause

Only records and commands were reasons for a manifest.

## Fix

A manifest has a keyed hash of the cursors, and a change in that is a reason for a round and a manifest.

## Test

`TestACursorThatMovesAfterTheLastRecordIsArchivedInSeconds`, which failed before the fix.

## Cost

A manifest every five seconds while only cursors move.
