# A restore that was given up hid the archive's end

It was found by a black-box test by a model that had not written the code.

## How it showed

An old backup was restored, started for some seconds, and given up. A restore from the archive then kept 10 of 100 records, and said nothing.

## Cause

The first attempt had uploaded a manifest, and a restore takes the newest.

## Fix

If the newest epoch undid records and has none of its own, a restore names both manifests and asks for one.

## Test

`TestARestoreThatWasGivenUpHidesNothingOfTheArchive`, which failed before the fix.

## What was tried

Uploading nothing until a majority has rejoined would miss an attempt that started every validator.

## Cost

A second restore before a restored cluster's first write needs `--manifest`.
