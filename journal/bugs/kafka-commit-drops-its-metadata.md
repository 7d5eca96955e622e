# A Kafka commit's metadata was confirmed and then dropped

Found by a black-box test by a model that had not written the code.

## How it showed

kafka-python committed an offset with a text, and read it back without.

## Cause

The port ignored the field.

## Fix

Each shard keeps up to 256 bytes with its cursor, from level 5 on. A longer text gets `OFFSET_METADATA_TOO_LARGE`. A move or a new epoch drops it. Until an upgrade reaches that level, it is still not kept.

## Test

`TestACommitKeepsItsMetadataOrIsRefused`.

## What else was weighed or tried

With Kafka's 4 KiB, the saves of 4,096 shards would not fit in one message between validators.

## Cost

Up to 1 MiB of state. A program that sends more than 256 bytes now gets an error.
