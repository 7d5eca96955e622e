# A Kafka monitor's question had a healthy consumer listed as trimmed

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

Only a validator with no Kafka port had the archive's key. A consumer of `weir tail` was idle, with its cursor in the archive. A Kafka client only asked for its committed offset. The shard turned `trimmed`, and `--skip-trimmed` gave up ten records that its worker could have read.

## Cause

[An earlier fix](added-kafka-group-is-stopped-if-no-broker-has-the-key.md) took any request for offsets that names its partitions for a reader's. Monitors name them too.

## Fix

That request is answered, and changes nothing. A consumer counts as Kafka's only after a join, a commit, or a failed fetch at its very cursor with a token that may work it.

## Test

`TestOnlyAFetchAtItsCursorShowsThatAConsumerLacksTheKey`, and the script of this name.

## What else was weighed or tried

With only joins and commits, a group that assigns its partitions would stay `idle`, and `--skip-trimmed` would not free it.

## Cost

A fetch names no group, so a reader with an admin's token or the consumer's own, at exactly that offset, still passes for it. The worker's next claim ends that.
