# A moved cluster takes no new Kafka group (open)

A model that had not written the code found it in the fix that treats a move's epoch as one that may lose writes.

## How it shows

Every folder is copied to a new disk and vouched for, and nothing is lost. From then on a new Kafka group gets `GROUP_AUTHORIZATION_FAILED` until an operator adds its consumer.

## Cause

After an epoch that may have lost writes, an unknown name could be that of a consumer which was undone, and whose workers must stop. The cluster cannot tell fresh copies from old ones.

## What was weighed

Letting groups make their consumers after a move brings back the silent case for old copies, so it was not done.

## Test

`test/known/bugs/moved-cluster-takes-no-new-kafka-group.py`, which is expected to fail.
