# No member could join a Kafka group once the key's holder had returned

Found by a black-box test by a model that had not written the code.

## How it showed

The one validator with the archive's key restarted, and a group moved to another. A second member then got no partition in 90 s. No release had this.

## Cause

[A fix](new-kafka-group-hangs-at-a-keyless-validator.md) left keyless validators out of the brokers altogether. Once the holder was back, nobody named the validator that still held the group.

## Fix

They stay brokers and coordinators, and only get no partitions.

## Test

`TestKafkasClientsAreSentOnlyToValidatorsWithTheArchivesKey`.

## Cost

None.
