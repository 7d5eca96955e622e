# A Kafka group skipped the archive while the key's holder restarted

Found by a black-box test by a model that had not written the code.

## How it showed

A group that first joined in the twelve seconds for which that validator was down began at the trim point, with no error.

## Cause

The keyless validators that stood in went by their own keys.

## Fix

They remember that an absent member has both the key and a Kafka port, start the group in the archive, and send its reads elsewhere until that member is back. One that has itself restarted meanwhile has no such memory, and still starts a new group at the trim point.

## Test

`TestKafkasClientsAreSentOnlyToValidatorsWithTheArchivesKey`.

## Cost

Such a group gets nothing until the holder returns.
