# `weir recover` printed an old epoch for the best survivor

It was found by a black-box test by a model that had not written the code.

## How it showed

A validator stopped soon after it learnt of a vouch. Its folder was shown in epoch 1, so the runbook chose one that lacked ten acknowledged writes.

## Cause

The summary took the epoch from the checkpoint, which follows the log by seconds.

## Fix

It applies the log after the checkpoint, and says if the entry that began the epoch is not known to be committed.

## Test

`TestAFolderShowsAnEpochThatNoCheckpointHoldsYet` and `test/known/fixed/recover-prints-an-old-epoch.py`.

## Cost

None.
