# `--skip-trimmed` ended a stop with no record named

It was found by a black-box test by a model that had not written the code.

## How it showed

After a restore, the command resumed a shard whose worker held an undone record, and said nothing of that.

## Cause

The skip came before the test of the stop.

## Fix

A stopped shard needs a record or `--from`, whatever else is given.

## Test

`TestAStopEndsOnlyWithARecordAndSaysWhatToUndo`, `TestAResumeSkipsRecordsOnlyWhenToldTo`. The script is `test/known/fixed/skip-trimmed-ends-a-stop-unchecked.py`.

## What was tried

Nothing else. Two cases of the second test had demanded the bug.

## Cost

Level 5. At level 4 the command is refused before it is proposed.
