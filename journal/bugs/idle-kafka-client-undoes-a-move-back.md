# A Kafka client that rarely commits undid a move back

Found by a black-box test by a model that had not written the code.

## How it showed

kafka-python, with its own assignment, was idle while its consumer was moved back. Its next commit put the cursor forward again.

## Cause

Such a client sends no heartbeats, so nothing showed that it was running.

## Fix

A shard keeps the index of its move until a commit goes on from there. Until then a client that is no member is refused, if its connection last fetched or committed offsets before the move.

A new connection passed until [a later fix](reconnected-kafka-client-undoes-a-move-back.md).

## Test

`TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt`.

## What else was weighed or tried

Refusing a new connection until some client had fetched the offsets at that validator [stopped honest clients](old-move-stops-kafka-commits-after-a-restart.md), and was undone.

## Cost

Each commit from outside a group takes one more barrier.
