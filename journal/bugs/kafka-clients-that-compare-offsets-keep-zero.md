# Kafka clients that compare offsets kept offset 0

It is what [an earlier fix](unrecognized-old-kafka-clients-keep-offset-zero.md) leaves of a bug that a black-box test found, by a model that had not written the code.

Such a client stays at offset 0, and passes a trim with no error. That needs a version of Fetch below 11, no group, no record since the client started at the beginning, and a new connection after a trim. The client is kafka-go in a log that was trimmed already, or one that asks for the latest offset first.

No fix is possible for kafka-go, short of refusing it. Its reader asks for the earliest offset on every connection, raises its own to that, and fetches. So a new reader and one with any lower offset send the same bytes. If the earliest is real, every reader that a trim has passed skips in silence. If it is 0, only those skip that have had no record. An offset moves only with a record, and kafka-go hands a marker to the program as one.

A batch with one record below the fetched offset, and a last offset far above it, might move such clients without giving them anything. It was not built, since a batch spans at most 2³¹ offsets, which is a day's records.

## Fix

sarama gets markers in any version. Any other such client [is refused offset 0](../what-a-kafka-offset-belongs-to.md#offset-0) once a trim has taken a record of its partition.

## Test

`TestAClientWithNoRecordYetIsToldOfATrim`, `TestAnOldFetchStartsAtTheOldestRecordIfItCannotHaveMissedAny`, and the script of this name.
