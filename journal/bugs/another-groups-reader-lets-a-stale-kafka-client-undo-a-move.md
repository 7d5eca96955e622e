# Another group's reader let a stale Kafka client undo a move

Found by a black-box test by a model that had not written the code. It is what [an earlier fix](reconnected-kafka-client-undoes-a-move-back.md) leaves.

Two groups share a token, and are both moved back to 11. One's client is restarted. The other's has been left running, against the manual, and asks for its committed offset. Its next commit is taken, and its group never reads 11 to 30 again.

## Cause

A fetch names no group, so it counted for every group that its token may work. The stale client and the other reader together sent just what one honest client sends.

## Fix

At first a fetch counted only for the group that its login named. Now no fetch counts, and [the login names the move](stale-kafka-client-commits-over-a-new-one.md). [The options](../what-a-kafka-offset-belongs-to.md#moves) have an entry.

## Test

`TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt`, `TestAShardRemembersItsLastMoveOnceItHasGoneOn`, and the script of this name.
