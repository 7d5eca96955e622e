# After a restore from a cut upload, undone writes were too old

It was found by a black-box test by a model that had not written the code.

## How it showed

An upload stored a later run's tombstones and none of its records. After a restore, about half of the writes past the archive's end got `too_old`.

## Cause

The index prefers the run that reaches furthest, and a copy of part of a tombstone has the limits of the whole.

## Fix

A backup's label now says how far its last finished run had saved IDs. A restore passes over tombstones that reach further, or past the horizon if the label is older. It uses them only if nothing else has their IDs, and then refuses if they reach past what it keeps.

## Test

`TestARestoreOfACutUploadTakesUndoneWritesAgain`, which failed before the fix.

## What was tried

Comparing a tombstone with the log's end is not enough. One that ends before it may still carry a limit from a later trim.

## Cost

One more field in the label, which older releases ignore.
