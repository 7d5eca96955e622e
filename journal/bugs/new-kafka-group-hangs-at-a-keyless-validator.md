# A new Kafka group hung at validators without the archive's key

Found by a black-box test by a model that had not written the code.

## How it showed

Only one of three validators had `archive_identity`. A new group got nothing from the others' partitions, with no error. No release had this.

## Cause

The oldest record had come to count any validator's key. One with none says "ask another", but its metadata named it again.

## Fix

While some validators with a Kafka port have the key, only those get partitions. The port counts no key of a validator that has no such port, and logs a read that it sends elsewhere.

## Test

`TestKafkasClientsAreSentOnlyToValidatorsWithTheArchivesKey`.

## Cost

The validators with the key carry all of Kafka's reads.
