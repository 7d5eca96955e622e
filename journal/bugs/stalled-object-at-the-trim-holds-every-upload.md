# One stalled object at the trim point held every upload

It was found by a black-box test by a model that had not written the code.

## How it showed

Reads of one old object stalled just as retention wanted to trim it. Nothing new was archived for minutes.

## Cause

The manifest waits for the reading before a trim, which had the bucket's patience of two minutes, in every round. Only the scrub had been made impatient.

## Fix

That reading gives up after 30 s too. It then rests for a minute, in which the status shows the problem and uploads go on.

## Test

`TestAnObjectThatStallsAtATrimHoldsFewUploadsBack`, which failed before the fix, and the script.

## Cost

None.
