# Failed Kafka fetches used up every reader

Found by a black-box test by a model that had not written the code.

## How it showed

A franz-go member fell behind a trim and went on polling. After 53 s every validator counted 1,024 readers, and nobody could read until a restart.

## Cause

A partition entered `conn.partitions` only after its first fetch had succeeded. One that failed at once was in no map, so nothing closed its reader.

## Fix

`openPartition` puts the partition in the map as it opens the reader, and only `keepOnly` takes it out.

## Test

`TestAFetchThatFailsKeepsNoReader`. The port's tests already checked at their end that every quota was given back, but none had a fetch that failed in its first read.

## Cost

None.
