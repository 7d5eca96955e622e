# The cure for `not_shared` gave `emptied`

It was found by a black-box test by a model that had not written the code.

## How it showed

Once every validator had the same volume, the archive stayed `emptied`. Before that, a revocation had passed for archived.

## Cause

The uploader insisted on a manifest that no majority had found.

## Fix

Under `not_shared`, an archive on which no trim has relied begins anew, and a revocation waits. One in the moment before the problem is known can still pass.

## Test

`TestAnArchiveThatWasNeverSharedBeginsAnewOnASharedVolume`, which failed before the fix, and the script.

## Cost

None.
