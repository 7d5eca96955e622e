# A moved archive listed IDs that it lacked

It was found by a black-box test by a model that had not written the code.

## How it showed

After a move by the manual's steps, a restore failed for a missing object of IDs, and the status showed no problem.

## Cause

An uploader keeps its copy of IDs between rounds, and listed its objects in whichever bucket it had by then.

## Fix

Before it lists a copy, it looks for every object that an earlier round uploaded, and starts over if one is gone.

## Test

`TestAMovedOrRolledBackArchiveListsNoIDsThatItLacks`, which failed before the fix.

## What was tried

Comparing locations would miss a bucket that was rolled back.

## Cost

One listing for each copy that takes several rounds.
