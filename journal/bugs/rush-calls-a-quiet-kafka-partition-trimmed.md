# A rush called a quiet Kafka partition trimmed

It is what [an earlier fix](quiet-kafka-partition-is-called-trimmed.md) left. The client stopped with an error, and skipped nothing.

## Cause

In a rush a trim read almost none of its records, and went by each gateway's last record since the validator started. That said nothing of older records, nor of a gateway that had written again since the trim's position. A validator that took its checkpoint from a peer with no Kafka port had the same gaps.

## Fix

Take two logs that differ only in the gateway of one trimmed record. A fetch must fail in one and pass in the other, and a trim may end at any entry. So an exact answer needs the gateway of every record, which must be read again or written twice.

| Way | What it gives up |
| --- | --- |
| Read the records in the rush | The disk carries each byte twice, just when it limits the commits. |
| Delete nothing until the rush ends | Retention no longer bounds the log, so a long rush fills the disk. |
| List each block's gateways in the index of times | With many gateways, four more bytes for each record, and a new format |

The last was built. [The entry](../what-a-kafka-offset-belongs-to.md#quiet-partitions) has its cost.

## Test

`TestATrimAfterARestartLearnsItsWritersFromTheIndexAlone`, `TestTheIndexTellsEachGatewaysLastRecordInAnyRange`, and the script of this name.
