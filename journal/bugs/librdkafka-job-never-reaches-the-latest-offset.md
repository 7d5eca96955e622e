# A librdkafka job never reaches the latest offset (open)

It is what [an earlier fix](kafka-batch-job-never-reaches-the-end.md) leaves of a bug that a black-box test found, by a model that had not written the code.

A job reads until each partition's position is at the latest offset, which is the whole log's end. A partition that has records, but not the log's last, never gets there.

librdkafka's position moves only with a record or a marker. Markers behind records were built, and [it lost records by them](kafka-client-that-closes-commits-past-its-backlog.md). [Empty batches](quiet-kafka-partition-is-called-trimmed.md#what-else-was-tried) move only its next fetch. A latest offset for each partition would need a search backwards through the log and the archive, with no bound, and was not built.

## Test

`test/known/bugs/librdkafka-job-never-reaches-the-latest-offset.py` shows it.
