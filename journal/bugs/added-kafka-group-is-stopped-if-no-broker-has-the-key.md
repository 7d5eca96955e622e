# An added Kafka group was refused, and listed as idle, if no broker had the archive's key

Found by a black-box test by a model that had not written the code.

## How it showed

Only a validator with no Kafka port had the key. `weir consumer add` started the consumer in the archive, where no broker could read. Its group got `GROUP_AUTHORIZATION_FAILED`, while the list said `idle`, and `--skip-trimmed` changed nothing.

## Cause

The list and the command went by what any validator serves, and nothing said that this consumer was Kafka's.

## Fix

A broker that turns such a group away notes that in the log. While no broker has the key, its shards are `trimmed`, so the alert fires, and `--skip-trimmed` frees them and names what they give up. A broker that gets the key ends this, and so does any worker's claim.

## Test

`TestAKafkaGroupCanGiveUpAnArchiveOnlyWhileNoBrokerHasItsKey`, and the script of this name.

## What else was weighed or tried

To let the group go on at the trim point would skip records in silence. Brokers that read through the key's holder would undo the operator's choice of which hosts can read the archive.

## Cost

The group still stops until an operator chooses. It needs level 5.
