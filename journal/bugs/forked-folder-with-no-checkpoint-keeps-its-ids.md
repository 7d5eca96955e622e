# A forked folder that lost its checkpoint rejoined with its sealed IDs

A model that had not written the code suspected it, and the simulation showed it.

## How it showed

A vouch undid writes that an absent voter had trimmed and sealed. That voter lost its checkpoint, took a peer's, copied the peer's log, and became current. Its sealed IDs still covered the undone positions, so it could call an undone write a duplicate.

## Cause

A folder with no state names no log in its pulse, so no peer looked for a fork. It dropped its log before it had applied anything that would have shown one.

## Fix

A validator refuses a checkpoint whose epochs have undone an entry that its own log shows to be committed, and says to empty the folder.

Four other ways to delete part of such a folder were tried. With no log it stays forked, and with neither log nor state it deletes its IDs.

## Test

`TestAForkedFolderThatLosesItsCheckpointTakesNoneOfAnotherBranch`.
