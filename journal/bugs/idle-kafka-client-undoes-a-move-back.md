# A Kafka client that rarely commits undid a move back

Found by a black-box test by a model that had not written the code.

## How it showed

kafka-python, with its own assignment, was idle while its consumer was moved back. Its next commit put the cursor forward again.

## Cause

Such a client sends no heartbeats, so nothing showed that it was running.

## Fix

A shard keeps the index of its move until a commit goes on from there. Until then a client that is no member is refused, unless its connection has fetched the offsets since. A new connection passes once any client has fetched them at that validator.

## Test

`TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt`.

## What else was weighed or tried

Refusing every new connection would refuse for good an honest client that reconnects before its first commit. So a stale client still passes if it reconnects after some other has fetched the offsets.

## Cost

After a move, a client that only seeks by itself must fetch its offsets once before it can commit. Each commit from outside a group takes one more barrier.
