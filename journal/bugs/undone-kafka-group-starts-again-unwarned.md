# An undone Kafka group started again with no error

Found by a black-box test by a model that had not written the code.

## How it showed

A restore undid two records, and the consumer of a client that assigns its own partitions. The client read the whole log again, and never heard of the restore.

## Cause

OffsetFetch answered 0 for a missing consumer in every epoch. Only a claim asks whether a consumer may make itself, and such a client caused none before it read.

## Fix

OffsetFetch asks the same of a missing consumer, and passes on the refusal. A first fix made the consumer there, which [filled the limits](kafka-readers-that-never-commit-use-up-the-groups.md).

## Test

`TestAGroupThatMayHaveBeenUndoneGetsNoOffset`.

## Cost

None.
