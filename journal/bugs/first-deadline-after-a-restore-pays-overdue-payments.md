# In a log that had ever been restored, the first deadline spared overdue payments

Two models that had not written the code found it. No release had it.

## How it showed

Long after a restore, a gateway got the log's first deadline. A waiting payment that was dated after the restore, and overdue, had the fate `exempt`, and was paid.

## Cause

The leader sets the time before which payments may have been undone by a restore. It did so only once some gateway had a deadline, so that time was the command's.

## Fix

It sets that time as soon as the keys are confirmed, or the log reaches level 6. Taking the time from the confirming command would need no entry, but would leave the bug in logs that release 0.6.0 had restored.

## Test

`TestAFirstDeadlineSparesOnlyWhatARestoreMayHaveUndone` failed without it.

## Cost

One more entry after each restore.
