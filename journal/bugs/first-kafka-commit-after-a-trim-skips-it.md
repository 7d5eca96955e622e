# A Kafka group's refused first commit made its consumer after the trim

Found by a black-box test by a model that had not written the code.

## How it showed

A client that assigned its own partition handled 1 to 10. The log was trimmed through 50 before its first commit. Its next run went on at 51 with no error.

## Cause

The commit made the consumer at the oldest record of that moment, and was then refused, which clients only log.

## Fix

The claim that makes the consumer carries the commit's lowest offset, and no shard starts later than that. So the shards are `trimmed`. Below level 5 only the first shard can be placed so, which still stops the group.

## Test

`TestAFirstCommitFromBeforeATrimStopsItsGroup`.

## What else was weighed or tried

Making the consumer at OffsetFetch had closed this before, but left a consumer for every client that only names a group.

## Cost

A field in a claim, at level 5.
