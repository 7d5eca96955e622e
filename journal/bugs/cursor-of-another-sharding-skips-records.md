# A cursor of another sharding skipped records

It was found by a black-box test by a model that had not written the code.

## How it showed

A consumer of four shards was added again with two. A worker kept its stored cursor, and 4 of 16 records were never applied.

## Cause

A cursor does not say which shard's records it has passed.

## Fix

The state remembers the last 256 consumers that were removed. If a name returns with another number of shards, each shard refuses its first worker's cursor unless that is empty or at the shard's position. A cursor that a program takes from another shard, or from a consumer of another name, was [not noticed until cursors had tags](cursor-of-another-consumer-skips-records.md).

## Test

`TestACursorOfAnotherShardingIsRefused`. The script is `test/known/fixed/cursor-of-another-sharding-skips-records.py`.

## What was tried

A mark in the cursor was considered, but clients of 0.5.0 could not parse it. Refusing every cursor at a new shard would stop workers whose consumer is only added again, as after a restore.

## Cost

Level 5.
