# sarama misdated the records after one with no time

Found by a black-box test by a model that had not written the code.

## How it showed

Five records that followed an undated one were dated in the year 58.

## Cause

A batch gives times as differences from its first, which was -1. sarama reads that as Go's zero time.

## Fix

Records with and without a time go in separate batches.

## Test

`TestARecordWithNoTimeSharesNoBatchWithOneThatHas`.

## Cost

None.
