# A move back was lost while a Kafka coordinator was down

It was found by a black-box test by a model that had not written the code.

## How it showed

A coordinator was killed, and five seconds later `resume --from 5` was accepted. The running franz-go members then read on from their old places.

## Cause

A move was refused only while a coordinator held the lease.

## Fix

A shard remembers that a group's lease was cut short. It refuses moves until a later lease has ended in good order, or an epoch has stopped it.

## Test

`TestAMoveIsRefusedUntilAKafkaGroupHasEndedInGoodOrder`. The script is `test/known/fixed/move-back-is-lost-while-a-kafka-coordinator-is-down.py`.

## What was tried

A longer wait was considered, but nothing bounds how long a member takes to come back.

## Cost

It needs level 5. If the clients stopped while their coordinator was down, one must join once before a move, or the consumer must be added again.
