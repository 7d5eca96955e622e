# A Kafka client that fetched all of its group's offsets could never commit after a move

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

A franz-go job that used `kadm` read on from a move, and every commit got `GROUP_AUTHORIZATION_FAILED`.

## Cause

[The check of moves](reconnected-kafka-client-undoes-a-move-back.md) took a request for all offsets for a monitor's, and `kadm` sends no other.

## Fix

Such a request counts for every partition.

## Test

`TestAClientThatAsksForAllOffsetsCanFollowAMove`, and the script of this name.

## Cost

A monitor that may work the consumer takes the first of the check's two steps.
