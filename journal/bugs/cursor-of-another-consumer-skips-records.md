# A cursor of another consumer skipped records

A model that had not written the code noted it as a lead.

## How it showed

A consumer of four shards was replaced by one of two, under another name. A worker kept its stored cursor, got no error, and 4 of 16 records were never applied.

## Cause

A cursor named a log, an epoch and a position, but no shard. So the claim was byte for byte that of a worker whose consumer had only been renamed.

## Fix

A cursor has [a tag of its shard](../tags-in-cursors.md). A claim refuses any other tag, except at the shard's start, and so do a save and a resume.

## Test

`TestACursorOfAnotherShardIsRefusedUnderAnyName`. The script is `test/known/fixed/cursor-of-another-consumer-skips-records.py`.

## Cost

A cursor that was stored without a tag is checked only [under one name](cursor-of-another-sharding-skips-records.md), until its worker stores the next.
