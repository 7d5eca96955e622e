# A quiet Kafka partition is called trimmed (open for librdkafka)

Found by a black-box test by a model that had not written the code.

## How it showed

kcat had every record of two partitions. After a trim and a rolling restart it exited with `TOPIC_AUTHORIZATION_FAILED`.

## Cause

Only the connection's reader knew how far the quiet partition had come. A new connection began at the client's old offset, behind the trim.

## Fix

[Markers](kafka-offset-zero-skips-a-trim.md) move the client itself. A program that stores only the offsets of records, and not its client's position, still gets the error once those are trimmed, since no validator can then tell that it has missed nothing.

That is undone for librdkafka after a record, since [it lost records by such markers](kafka-client-that-closes-commits-past-its-backlog.md). With no group it gets the error again, as in 0.5.0. An empty batch moved it on, but [ten of them stop it](empty-batches-stop-librdkafka-with-message-too-large.md). An empty batch that is flagged as a marker might not, and was not tried.

## Test

`TestAQuietPartitionOutlastsATrimOfWhatItHasPassed`. `test/known/bugs/quiet-kafka-partition-is-called-trimmed.py` shows what is open.

## Cost

That of the markers.
