# An import by release 0.5.0 passed for current

It was found by a black-box test by a model that had not written the code.

## How it showed

A restore dated such an archive after a revocation that it lacked.

## Cause

An old manifest's time was believed whenever its state reached its end, as an import's does.

## Fix

It is believed only if the saved state has an archive, whose previous manifest, if any, is in this bucket.

## Test

`TestAManifestOfTheLastReleaseIsDatedOnlyIfItsClusterUploadedIt`, which failed before the fix.

## Cost

One more read to open an old manifest.
