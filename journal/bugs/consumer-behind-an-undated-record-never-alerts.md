# A consumer behind an undated record never raised an alert

Found on release 0.6.0 by a model that had not written the code.

## How it showed

A consumer stood before a record with no `time` for 331 s, and its lag read 31 s throughout.

## Cause

The lag came from that one record's time, or failing that from the oldest of 31 samples of the log's end, which is always about 30 s old. A record that could not be read, or that a fast clock had dated, did the same.

## Fix

A validator remembers the first sample that held the record, and the lag is never less than its age. It also looks on for the next record that has a time, for up to 4 MiB, so that the lag is right after a restart.

The next dated record alone was not enough, since a quiet log may have none.

## Cost

Up to four scans in place of one, once for each move of a shard that is behind. If no record nearby has a time, the lag counts from the validator's start.

## Test

`TestALagGrowsThoughItsRecordGivesNoTime`.
