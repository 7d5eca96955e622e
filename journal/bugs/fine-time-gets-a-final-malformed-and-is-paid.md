# A repeat with microseconds got a final 400, and was then paid

Found by a black-box test by a model that had not written the code.

## How it showed

A replica had taken the transfer under 0.5.0. The other refused its repeat, and its cancellation.

## Cause

The first fix for rounded times refused every unknown name with a fine time. No release had it.

## Fix

A `DELETE` is never refused for that, and neither is a name from before the folder's upgrade.

## Test

`TestAFineTimeFromBeforeTheFoldersUpgradeIsTaken`. The script is `test/known/fixed/fine-time-gets-a-final-malformed-and-is-paid.py`.

## Cost

An optional field in the catalog. A new folder still refuses such a repeat, so callers must cut their times before the upgrade.
