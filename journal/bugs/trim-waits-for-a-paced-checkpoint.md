# A trim waited half a minute for a paced checkpoint

It was found by a black-box test by a model that had not written the code. It came with [confirming a trim only once it is saved](recovery-loses-a-fresh-trim-with-its-file.md).

## How it showed

Soon after 35,000 gateways were registered, a small `weir trim` took 16 to 30 s under light load, and could exit with 4.

## Cause

The answer waited for a checkpoint with many new pages. Only a trim that could delete a whole file ended the pacing of that.

## Fix

Any trim that is not saved yet ends it.

## Test

`TestATrimEndsThePacingOfALargeCheckpoint`, which fails without the fix.

## What was tried

Nothing else.

## Cost

After such a trim, the changed pages are written at once, which holds up commits for as long as the disk takes over them.
