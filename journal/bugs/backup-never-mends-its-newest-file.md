# A backup never mended a bad frame early in its newest file

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir backup --repair` exited with 0 twice, and left a backup that could not be read or restored.

## Cause

The run saw the damage when it read the whole file, and left the mend to a second opening of the log, which starts from a waypoint and saw nothing.

## Fix

The file is [written again](mend-spoils-the-archive.md) on the word of the first reading, and the result is read back in the same way.

## Test

`TestABadFrameEarlyInTheNewestFileIsMended`, which failed before the fix.

## What was tried

Nothing else.

## Cost

None.
