# A running Kafka group undid a move back

Found by a black-box test by a model that had not written the code.

## How it showed

`weir consumer resume --from 5` succeeded, but a franz-go member committed its old place again and never got the records.

## Cause

The move ended the group, and counted on `UNKNOWN_MEMBER_ID` to make members fetch their offsets. If franz-go first hears that from a commit, it joins again and keeps its place.

## Fix

The move is refused while a coordinator holds the shard, as Kafka refuses to reset a group that has members. A client that assigns its own partitions holds the shard only for ten seconds after each commit, which leaves the open bug `idle-kafka-client-undoes-a-move-back`.

## Test

`TestAMoveIsRefusedWhileAKafkaGroupHoldsTheShard`.

## What else was weighed or tried

The state could mark a moved shard, and refuse commits until its offsets had been fetched. But any client's fetch would clear the mark, and a member that seeks by itself never fetches, so it would be refused for good. That was not built.

## Cost

A running group can no longer be moved, although three of the four clients that were tried went back correctly.
