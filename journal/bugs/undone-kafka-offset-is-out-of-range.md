# sarama called an undone offset out of range

Found by a black-box test by a model that had not written the code.

## How it showed

After a restore, and before the next write, sarama gave `ErrOffsetOutOfRange` for an undone offset. Programs answer that by moving to one end of the log.

## Cause

The latest offset followed the last record, in the old epoch's numbers, and so lay below the undone ones. sarama compares before it fetches.

## Fix

The latest offset is that of the next record, which is in the new epoch.

## Test

`TestTheLatestOffsetIsAboveUndoneOnesAndEveryPartitionReachesIt`.

## Cost

A client that has reached that offset is stopped if the restore is replaced by another, even if it has had no record of the first.
