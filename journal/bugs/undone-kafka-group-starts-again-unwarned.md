# An undone Kafka group started again with no error

Found by a black-box test by a model that had not written the code.

## How it showed

A restore undid two records, and the consumer of a client that assigns its own partitions. The client read the whole log again, and never heard of the restore.

## Cause

OffsetFetch answered 0 for a missing consumer in every epoch. Only a claim asks whether a consumer may make itself, and such a client caused none before it read.

## Fix

The first OffsetFetch makes the consumer by that same claim, and passes on its refusal.

## Test

`TestAGroupThatMayHaveBeenUndoneGetsNoOffset`.

## Cost

A client that asks for a new group's offsets and never commits now makes a consumer too, which counts against the limits.
