# A stale Kafka client committed over a new one

Shown by a model that had not written the code. It is what [an earlier fix](another-groups-reader-lets-a-stale-kafka-client-undo-a-move.md) left.

A group was moved back to 5. A new client handled 5 and exited. An old one, which had been left running and had reconnected, then committed 12, so the group never read 6 to 10 again.

## Cause

The log noted that some client had followed the move, and then took any new connection's commit.

## Fix

A client that assigns its own partitions names the move in its login. [Nothing cheaper is sound](../what-a-kafka-offset-belongs-to.md#moves). A shard also keeps its last move through `--skip-trimmed`, which used to forget it.

## Test

`TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt`, `TestAShardRemembersItsLastMoveOnceItHasGoneOn`, and the script of this name.
