# A hung volume stopped every later archive

It was found by a black-box test by a model that had not written the code.

## How it showed

With the archive's volume hung, the status showed no problem, and nothing was uploaded to the folder that replaced it.

## Cause

Calls on a folder had no time limit, and a round did not end with its setting.

## Fix

Such a call runs apart, and is left behind once it stalls. A round ends when another location is set.

## Test

`TestAFolderThatHangsHoldsNoCaller`, which failed before the fix.

## Cost

About 64 threads may wait for a hung folder.
