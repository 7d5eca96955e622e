# A quiet Kafka partition was called trimmed

Found by a black-box test by a model that had not written the code.

## How it showed

kcat had every record of two partitions. After a trim and a rolling restart it exited with `TOPIC_AUTHORIZATION_FAILED`.

## Cause

Only the connection's reader knew how far the quiet partition had come. A new connection began at the client's old offset, behind the trim.

## Fix

[Markers](kafka-offset-zero-skips-a-trim.md) move the client itself. A program that stores only the offsets of records, and not its client's position, still gets the error once those are trimmed, since no validator can then tell that it has missed nothing.

## Test

`TestAQuietPartitionOutlastsATrimOfWhatItHasPassed`.

## Cost

That of the markers.
