# One wrong bit in a page of gateways barred every restore

It was found by a black-box test by a model that had not written the code.

## How it showed

A salvage failed on all of an archive's manifests, and advised `--salvage`.

## Cause

Manifests share a page until it changes, and only backups kept second copies.

## Fix

Archives and backups share one store, which keeps manifests, lists and state twice. The scrub stores anew whatever has only one good copy, which also gives older archives theirs. An uploader's first round takes all of the state, and each round takes one path through the lists. A restore finds a manifest by either copy.

## Test

`TestNoVitalObjectHasOnlyOneCopy` and `TestAnArchiveOfTheLastReleaseGainsItsSecondCopies`, which failed before the fix.

## What was tried

Writing over the bad copy, as a backup does, would need the right to replace objects, which an archive does not ask for.

## Cost

Each small object takes one more upload and one more read. Release 0.5.0 ignores the folder `spare`.
