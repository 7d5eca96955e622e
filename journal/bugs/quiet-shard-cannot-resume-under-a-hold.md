# After a restore, a quiet shard's resume was refused as if it had lost records

Found by a black-box test by a model that had not written the code.

## How it showed

A shard's only record was at position 1, and its worker had saved position 21. Twenty records were trimmed, and the log was restored with nothing lost. A resume that named the record was told to give `--skip-trimmed`, although the consumer held retention.

## Cause

A resume goes on from the lower of the named record and the saved cursor. Nothing said that the shard had no record between them. The state knew that only for Kafka groups, and forgot it at a stop.

## Fix

Each validator keeps every gateway's last position in memory, and so can add to a worker's save how far back its shard is quiet. From level 5 on, a stop keeps that, and a resume that names a record from there on goes on at the saved cursor.

## Test

`TestAQuietShardsLastRecordIsAsGoodAsItsCursor`, `TestAShardIsCalledQuietAfterItsLastRecordAndNeverBefore`, and the script of this name.

## What else was weighed or tried

Workers could have sent their last record, but that changes both clients and the API, and other readers would have relied on their word. Reading the log at each save would have tied leases to the disk.

## Cost

Eight bytes for each gateway, and one store for each record. A validator knows only the records since its start. So if it restarts between a shard's last record and the next save, or that record came before the upgrade, the resume is still refused. Its message then gives the saved position, and says when `--skip-trimmed` loses nothing.
