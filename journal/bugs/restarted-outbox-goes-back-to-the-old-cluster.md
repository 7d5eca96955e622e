# A restarted outbox went back to the old cluster

Found in a review by a model that had not written the code.

A log that had had one restore was restored again at another site. An outbox that listed both sites restarted while the new one was down, and paid transfers into the old log.

## Cause

A writer that has restarted knows only the number of its epoch. Numbers were random, so it took any epoch but the first for a later one.

## Fix

[Epochs have an order](../epochs-in-order.md). Between two random epochs of an old log, a writer moves only to one that descends from its own.

## Test

`TestWhichEpochsMoveAWriter`, and the script of this name.
