# A Kafka job never reached the latest offset

Found by a black-box test by a model that had not written the code.

## How it showed

A confluent-kafka job had all ten records, and still waited for seven of eight partitions to reach their high watermark.

## Cause

Every partition's latest offset is the whole log's end, and a fetch that found no record did not move the client.

## Fix

[Markers](kafka-offset-zero-skips-a-trim.md) take each partition to that offset.

## Test

`TestTheLatestOffsetIsAboveUndoneOnesAndEveryPartitionReachesIt`.

## Cost

That of the markers.

## What is left

[librdkafka gets no marker after a record.](librdkafka-job-never-reaches-the-latest-offset.md)
