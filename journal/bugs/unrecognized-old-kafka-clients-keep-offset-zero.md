# An old Kafka client under another name kept offset 0, and skipped a trim

It was left over from [an earlier fix](old-kafka-clients-keep-offset-zero.md), whose bug a black-box test found, by a model that had not written the code.

## How it showed

kafka-python 2.0 with a `client_id` of its own read an empty partition from its beginning, and stored its position. Started there after a trim, it went on at 21 with no error.

## Cause

Only a client with kafka-python's default name was given a real offset as the earliest.

## Fix

Any client gets the real one while the oldest record served is the first, since nothing is skipped by moving up to that. So does one that logs in with a bare token, as kafka-python 2.0 does and kafka-go never does. A connection that has asked for the latest offset still gets 0, since sarama does that, and would refuse a deliberate 0.

## What is left

The open bug is `kafka-clients-that-compare-offsets-keep-zero`. It needs a version of Fetch below 11, no group, no record since the client started at the beginning, and a new connection after a trim. The client is kafka-go in a log that was trimmed already, or one that asks for the latest offset first.

No fix is possible for kafka-go, short of refusing it. Its reader asks for the earliest offset on every connection, raises its own to that, and fetches. So a new reader and one with any lower offset send the same bytes. If the earliest is real, every reader that a trim has passed skips in silence. If it is 0, only those skip that have had no record. An offset moves only with a record, and kafka-go hands a marker to the program as one.

A batch with one record below the fetched offset, and a last offset far above it, might move such clients without giving them anything. It was not built, since a batch spans at most 2³¹ offsets, which is a day's records.

## Test

`TestTheEarliestOffsetIsRealUnlessTheClientMayMoveAStoredOneUpToIt`, and the script of this name.

## Cost

A request for the earliest offset takes a barrier. A client that gets a real one gets an error if a trim passes it before its first fetch.
