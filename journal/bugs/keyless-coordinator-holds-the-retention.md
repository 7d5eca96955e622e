# A Kafka group's keyless coordinator left quiet shards in the archive

Found by a black-box test by a model that had not written the code.

## How it showed

franz-go had committed every record, but seven shards with no records stayed at position 0, and held the retention.

## Cause

Only the coordinator moves a quiet shard on, and it could not decrypt the archive.

## Fix

New groups go to brokers with the key. A keyless coordinator gives a group up once a shard is in the archive and such a broker is listed.

## Test

`TestAGroupInTheArchiveLeavesACoordinatorWithNoKey`.

## What else was weighed or tried

Nothing else.

## Cost

One rebalance when a group moves.
