# A tail with a `min_position` went on at a validator that was cut off

Found by a black-box test by a model that had not written the code.

## How it showed

The tail sent keep-alives and no error while the log moved on elsewhere, so its reader took a busy log for an idle one.

## Cause

After each keep-alive the tail repeated its request's wait. With a `min_position` that had been reached, that asked no leader.

## Fix

The check after a keep-alive is always a read barrier. `min_position` governs only the start of a tail.

## Test

`TestATailWithAMinPositionEndsOnAValidatorThatIsCutOff`, which failed without the fix.

## What else was weighed

Nothing else.

## Cost

With no leader, such a tail gives the records that the validator has, and then ends with an error.
