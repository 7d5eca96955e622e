# A move did nothing to a worker with its own cursor

A model that had not written the code noted it as a lead.

## How it showed

`weir consumer resume --from 4` said that it had resumed the shard. The worker claimed it again with its cursor, and went on at position 11.

## Cause

A worker's own cursor replaced the saved one, whoever had set that.

## Fix

From level 6 on, a shard remembers a move until its next claim, even through a new epoch. A cursor that disagrees gets `consumer_stopped`, with the cursor to store and the command that takes the move back.

Refusing the command was considered, but a move is also how books are rebuilt and shards are split. Answering `wrong_epoch` would have both clients call `Undo` unasked, so that a mistyped position could empty the books.

## Test

`TestAWorkersOwnCursorDoesNotUndoAMove`, `TestAMoveOutlastsANewEpoch`. The script is `test/known/fixed/move-does-nothing-to-a-worker-with-its-own-cursor.py`.

## Cost

Level 6.
