# One stalled object held every upload back

It was found by a black-box test by a model that had not written the code.

## How it showed

While reads of one old object hung, nothing was archived for 80 s, and the status showed no problem.

## Cause

Each round scrubs first, and waited two minutes for that read.

## Fix

The scrub gives a read up after 30 s with no byte. It then rests for a minute, in which rounds upload and go on reporting the problem. The lag reached 34 s.

## Test

`TestAnOldObjectThatStallsHoldsFewUploadsBack`, which failed before the fix, and the script.

## Cost

The problem may outlast the stall by a minute.
