# A trim stopped a quiet librdkafka client that has a group, and assigns its own partition

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

The client commits its partition's one record, and goes on polling. Other partitions' records are trimmed. Its shard is then `trimmed`, and after a restart it gets `TOPIC_AUTHORIZATION_FAILED`, although it has missed nothing.

It gets [no marker after a record](quiet-kafka-partition-is-called-trimmed.md), so it has nothing new to commit, and it sends no heartbeats. Its coordinator leaves after ten seconds, and nothing then moves the quiet cursor on.

The second form of [empty markers](quiet-kafka-partition-is-called-trimmed.md#what-else-was-tried) let the running client read on, but broke another case.

## Fix

[A trim remembers whose records it took](../what-a-kafka-offset-belongs-to.md#quiet-partitions). A shard that lost none is listed at the log's start, and its next claim moves it there.

## Test

`TestAClaimPassesOnlyTheTrimmedRecordsThatItsValidatorFoundToBeOthers`, and the script of this name.
