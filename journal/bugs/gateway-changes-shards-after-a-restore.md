# A gateway that is registered again after a restore can change shards

Found by a black-box test by a model that had not written the code.

## How it showed

Two gateways were registered after the last backup, and again in the other order after a restore. Their resent writes came in each other's shards.

## Cause

Gateways are dealt to the shards by their numbers, which follow the order of registration, and the restore had lost that order.

## What is left

It is a known issue. A worker that undoes its work, as the manual says, applies no record twice. One that only remembers its own shard's IDs can.

## What else was weighed or tried

A hash of the name would move the gateways of every existing consumer, each of which would then skip or repeat records. For new gateways alone, it would need a table in every reader that picks by a record's number, and would end the even deal that the API promises. Neither was built.

## Test

`test/known/bugs/gateway-changes-shards-after-a-restore.py` shows it.
