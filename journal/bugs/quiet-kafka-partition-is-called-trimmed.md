# A quiet Kafka partition was called trimmed

Found by a black-box test by a model that had not written the code.

## How it showed

kcat had every record of two partitions. After a trim and a rolling restart it exited with `TOPIC_AUTHORIZATION_FAILED`.

## Cause

Only the connection's reader knew how far the quiet partition had come. A new connection began at the client's old offset, behind the trim.

## Fix

[Markers](kafka-offset-zero-skips-a-trim.md) move the client itself.

That was undone for librdkafka after a record, since [it lost records by such markers](kafka-client-that-closes-commits-past-its-backlog.md). An empty batch moved it on, but [ten of them stop it](empty-batches-stop-librdkafka-with-message-too-large.md).

So [a trim now remembers whose records it took](../what-a-kafka-offset-belongs-to.md#quiet-partitions), and fails only the fetches of their partitions.

## What else was tried

An empty batch that is flagged as a marker moves librdkafka's next fetch, gives it nothing to commit, and does not stop it. It was built in two forms, and run with librdkafka 2.0.2. Each cured this bug's script, and neither was kept.

| Form | What it broke |
| --- | --- |
| Empty markers after a record, and real ones elsewhere | The client's offset then follows no record, so a new connection takes it for one with nothing queued, and sends a real marker. A client that closed lost 55 of 60 records. `kafka-client-that-closes-commits-past-its-backlog.py --restart` shows that. |
| Real markers only for a client that begins at the oldest record | A program that stores its position in an empty partition got no further after its first restart. It stayed at 6 while the log reached 35, and after a trim it got this bug's error, which it does not get today. |

The two clients that these forms confuse send the same fetch: one has records queued, and the other has none.

## Test

`TestAQuietPartitionOutlastsATrimOfWhatItHasPassed`. `TestATrimStopsOnlyThePartitionsWhoseRecordsItTook`, `TestATrimIsPassedByJustTheShardsThatLostNothingToIt`, and the script of this name.

## Cost

That of the markers. The index of times also lists the writers of each block.
