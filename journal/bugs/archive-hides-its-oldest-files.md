# An archive hid its oldest files

It was found by a black-box test by a model that had not written the code.

## How it showed

A bucket lost its oldest file of records and the empty file that names the start. `weir verify` passed it, and reads skipped the 50 intact records before the next named start.

## Cause

Files before the lowest named start were taken for the remains of an interrupted prune.

## Fix

A prune now leaves the file `log-pruning` while it works. Without that, such files are history, and the start counts as lost unless the first of them begins the log.

## Test

`TestTheCopiesOfAPrunedBackupAddUpToAWholeOne`, which failed before the fix.

## What was tried

The label cannot tell the two cases apart, since it names the latest start in both.

## Cost

A backup whose very last run by an earlier release was killed amid its prune counts as having lost its start.

## Its test today

It is now called `TestTheCopiesOfAnOldPrunedBackupAddUpToAWholeOne`.
