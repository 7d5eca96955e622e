# A new Kafka group skipped a trim if another partition's client committed first

Found by a black-box test by a model that had not written the code.

## How it showed

Two clients picked a partition each, and a trim overtook one. The other committed first. The slow one's next run went on after the trim, with no error.

## Cause

The first commit made the consumer at the trim point, and the slow client's was then refused, which it only logs.

## Fix

From level 5 on, a shard that is still where its group made it takes a commit from behind the trim, and so becomes `trimmed`.

## Test

The script of this name.

## What else was weighed or tried

Allowing that for any shard at its start would let a stale client stop a group again after `--skip-trimmed`.

## Cost

A flag in each shard.
