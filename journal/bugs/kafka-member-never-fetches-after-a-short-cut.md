# A Kafka member never fetched after a short cut

Found by a black-box test by a model that had not written the code.

## How it showed

Their coordinator was cut off for 3.2 s just as 48 confluent-kafka members got their partitions. Three to five kept those, and never fetched.

## Cause

An OffsetFetch whose barrier failed got `NOT_COORDINATOR`. librdkafka then waits for its next assignment, but the leases had outlasted the cut, so none came.

## Fix

The coordinator repeats the barrier while it has the group. If it must give that answer, it also ends the group, so the members join again.

## Test

`TestARequestForOffsetsOutlastsAShortCut`.

## Cost

Such a request can wait about 8 s, where it waited 3.
