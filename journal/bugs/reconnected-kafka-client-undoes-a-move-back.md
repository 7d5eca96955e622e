# A stale Kafka client that had reconnected undid a move back

Found by a black-box test by a model that had not written the code.

## How it showed

An idle client that assigned its own partitions outlived a move and its connection. Its next commit put the cursor forward again.

## Cause

On a new connection, that commit looks like one from a client that has read on from the move. Only connections remembered which was which.

## Fix

The log now keeps, with each move, whether a client has asked for that partition's offset, and whether a token that may work the consumer has then begun a fetch just there. Until both have happened, a commit from outside a group is refused unless it leaves the cursor where it is.

Either step alone would be too weak. A monitor, or the stale client itself, may ask for offsets, and a fetch names no group.

## Test

`TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt`, `TestOnlyTheStepsOfAShardsLastMoveAreHeeded`, and the script of this name.

## What else was weighed or tried

Keeping the first step in one validator's memory [stopped honest clients](old-move-stops-kafka-commits-after-a-restart.md) after its restart. Offsets that name their move would lie above the latest offset, which sarama calls out of range.

## Cost

After a move, a client's first request for offsets and its first fetch each wait for one entry. A client that seeks to offsets of its own cannot commit after a move, since it cannot be told from a stale one, so its consumer must be removed and added again. Once a new client reads a partition, a stale one that reconnects can commit over it, as any two clients with one partition can.
