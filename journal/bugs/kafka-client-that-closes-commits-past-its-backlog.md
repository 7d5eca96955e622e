# A librdkafka client that closed committed a marker's offset, and its group lost the backlog

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

A confluent-kafka member with default settings had a backlog of 60 records. It handled five, and closed in good order. The cursor was then at 61, and the group never got the other 55.

## Cause

[Markers](kafka-offset-zero-skips-a-trim.md) queue behind the records that librdkafka has fetched ahead. As it closes, it drops the records, but still stores a marker's offset, and commits that.

## Fix

A client that may be librdkafka gets no marker after a record, as in 0.5.0. On a new connection, that is so unless the log shows that its offset follows no record of the partition. Programs that embed librdkafka rename it, so any client counts that names its software, but for four known ones.

## Test

`TestAClientThatMayBeLibrdkafkaGetsNoMarkerAfterARecord`, and the script of this name.

## What else was weighed or tried

Empty batches in place of markers [stopped librdkafka](empty-batches-stop-librdkafka-with-message-too-large.md), and were undone. A marker would be safe once the group had committed the records before it. But a fetch names no group, and a new one is unknown until its first commit. A commit at a marker cannot be refused, since a client that has handled everything makes the same.

## Cost

librdkafka's own position stays at a partition's last record, as in 0.5.0. So a job that waits for the latest offset is the open bug `librdkafka-job-never-reaches-the-latest-offset`. It can end by `enable.partition.eof`. With no group, [a quiet partition is called trimmed](quiet-kafka-partition-is-called-trimmed.md) again.
