# The archive's wait believed an ETag

It was found by a black-box test by a model that had not written the code.

## How it showed

A bucket gave the right ETag for an object that it had spoiled. `weir archive status --wait` succeeded, and the archive could not be restored.

## Cause

Full objects were read back only before a trim, but the wait and outboxes rely on them at once.

## Fix

Every upload is read back.

## Test

`TestEveryUploadIsReadBack`, and the script, which showed the bug before the fix.

## Cost

One more download of each full object.
