# A running Kafka group hung with no error if no broker had the archive's key

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

Only a validator with no Kafka port had the key. A member paused, and a trim passed its cursor. It then got neither records nor an error, its shard was listed as `working`, and `--skip-trimmed` did nothing.

## Cause

A fetch was sent on to a validator with the key, which no Kafka client can reach. [An earlier fix](added-kafka-group-is-stopped-if-no-broker-has-the-key.md) noted the lack only for a shard that nobody held.

## Fix

A fetch from before the oldest record that any broker serves gets the error for a trim. A coordinator checks its group's cursors every second, and notes the lack for shards that it holds.

## Test

`TestRecordsThatNoBrokerCanReadAreCalledTrimmed`, and the script of this name.

## What else was weighed or tried

Ending the group would have stopped members that had fetched the records already, and had only yet to commit.

## Cost

The list can be a second or so behind the client's error.
