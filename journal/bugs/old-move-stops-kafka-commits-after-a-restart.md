# After a move, a validator's restart got an honest Kafka client's commits refused

Found by a black-box test by a model that had not written the code.

## How it showed

kafka-python had read on from a move. After a rolling restart, every commit failed.

## Cause

The fix for a commit that undoes a move refused new connections until offsets had been fetched at that process. A quiet shard keeps the mark of its move for ever.

## Fix

That part of the fix is undone.

## Test

`TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt`.

## What else was weighed or tried

Nothing else.

## Cost

A stale client that reconnected could undo a move, until [a later fix](reconnected-kafka-client-undoes-a-move-back.md).
