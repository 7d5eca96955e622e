# A quiet shard's resume was refused if its validator had restarted

Found by a black-box test by a model that had not written the code.

## How it showed

A shard's only record was at position 1. The validator restarted, the worker saved position 821, and 820 records were trimmed. After a restore that lost nothing, the resume was told to give `--skip-trimmed`.

## Cause

[A save says how far back its shard is quiet](quiet-shard-cannot-resume-under-a-hold.md), but a validator knows that only for the records since its start.

## Fix

The validator that takes a resume asks the notes of trimmed records whether the shard had any after the named one, as a claim does. If it had none, the command's guard says so, and the shard goes on at the log's start.

## What else was weighed or tried

Each gateway's last position in every checkpoint would store again what those notes hold for the only records that matter. To put the later position in the command itself would change its digest, so a repeat after a further trim would be refused.

## Cost

One field in the log, from level 6. The resume is still refused where [the notes cannot tell](../../docs/kafka.md#quiet-partitions).

## Where else it was looked for

Claims and Kafka's port already used those notes.

## Test

`TestAResumePassesTrimmedRecordsThatWereOnlyOtherShards`. The first script now resumes its shard.
