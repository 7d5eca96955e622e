# A wait for the archive believed a validator that was cut off

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir archive status --wait` succeeded at once at a validator with no leader. A restore then kept 10 of 30 acknowledged writes.

## Cause

The command took its target from a status, which is only one validator's view.

## Fix

It takes the target from `Client.Confirm`, and only a status of the same log and epoch ends the wait. `weir archive set` waits in the same way.

## Test

`TestAWaitForTheArchiveBelievesNoValidatorThatIsCutOff`, which failed before the fix.

## Cost

The wait needs a leader.
