# A librdkafka job never reaches the latest offset (open)

It is what [an earlier fix](kafka-batch-job-never-reaches-the-end.md) leaves of a bug that a black-box test found, by a model that had not written the code.

A job reads until each partition's position is at the latest offset, which is the whole log's end. A partition that has records, but not the log's last, never gets there.

librdkafka's position moves only with a record or a marker. Markers behind records were built, and [it lost records by them](kafka-client-that-closes-commits-past-its-backlog.md). [Empty batches](quiet-kafka-partition-is-called-trimmed.md#what-else-was-tried) move only its next fetch. A latest offset for each partition would need a search backwards through the log, with no bound, since a validator knows each gateway's last record only since it started or once that is trimmed. It would also lie below offsets that markers gave and that a restore undid, and clients that compare offsets would move those in silence. So it was not built.

We weighed it again for librdkafka alone. What the applier knows, and a short search, would find most partitions' last records, but not one from long before the validator's start. And a group's cursor passes other shards' records, so the committed offset of every quiet partition would lie above its latest. A program that resets such an offset to the latest would skip what came in between. That would trade a job that waits, and has a way out, for a loss.

## Test

`test/known/bugs/librdkafka-job-never-reaches-the-latest-offset.py` shows it.
