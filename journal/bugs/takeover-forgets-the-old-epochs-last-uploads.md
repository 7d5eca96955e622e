# A takeover forgot the old epoch's last uploads

It was found by a black-box test by a model that had not written the code.

## How it showed

What an old cluster archived during a restored one's first round was not listed as undone, and taking the archive back gave a false `gap`.

## Cause

The old epoch's last manifest was noted as that round began, and nothing looked again.

## Fix

Whoever needs that manifest lists its folder first. If the restore came from a backup that was ahead of the archive, the count of undone records may be too high.

## Test

`TestUploadsDuringATakeoverAreNotForgotten`, which failed before the fix, and the script.

## Cost

Opening an archive takes one more listing for each earlier epoch.
