# An archive on one validator's own disk was trusted

It was found by a black-box test by a model that had not written the code.

## How it showed

The archive's volume was not mounted on one validator, which had once uploaded to the folder beneath. When it took the uploads over again, no problem showed. A wait confirmed 15 records and a trim deleted them, while the shared volume held 5.

## Cause

An uploader that missed the log's manifest took it for lost, and went on from the newest that it found. The witnesses of the other place still counted.

## Fix

Its report now says that it missed the manifest, and from level 5 on a majority must then find the new one, as at first. That covers any stale copy, whatever its claim.

## Test

`TestAnUploaderThatMissesTheLogsManifestNeedsWitnessesAgain`, which failed before the fix, and the script.

## Cost

After a manifest is lost, trims wait for the witnesses. Until an upgrade is complete, the old rule holds.
