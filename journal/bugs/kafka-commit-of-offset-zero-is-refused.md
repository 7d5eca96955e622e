# A commit of offset 0 was refused after a trim

Found by a black-box test by a model that had not written the code.

## How it showed

kafka-python committed the offset 0 that Weir had given its quiet partitions. The whole commit was refused, and the next run handled every record again.

## Cause

A commit of 0 became position 0, which lay behind the trim point.

## Fix

A group is given real offsets. A commit of 0 takes the cursor back to the oldest record, and never forward, so it cannot give up the records of a trimmed shard.

## Test

`TestACommitOfOffsetZeroGoesBackToTheOldestRecordAndNeverForward`.

## Cost

None.
