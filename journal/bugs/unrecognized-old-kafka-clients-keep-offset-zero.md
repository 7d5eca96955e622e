# An old Kafka client under another name kept offset 0, and skipped a trim

It was left over from [an earlier fix](old-kafka-clients-keep-offset-zero.md), whose bug a black-box test found, by a model that had not written the code.

## How it showed

kafka-python 2.0 with a `client_id` of its own read an empty partition from its beginning, and stored its position. Started there after a trim, it went on at 21 with no error.

## Cause

Only a client with kafka-python's default name was given a real offset as the earliest.

## Fix

Any client gets the real one while the oldest record served is the first, since nothing is skipped by moving up to that. So does one that logs in with a bare token, as kafka-python 2.0 does and kafka-go never does. A connection that has asked for the latest offset still gets 0, since sarama does that, and would refuse a deliberate 0.

## What is left

[Clients that compare offsets still get 0.](kafka-clients-that-compare-offsets-keep-zero.md)

## Test

`TestTheEarliestOffsetIsRealUnlessTheClientMayMoveAStoredOneUpToIt`, and the script of this name.

## Cost

A request for the earliest offset takes a barrier. A client that gets a real one gets an error if a trim passes it before its first fetch.
