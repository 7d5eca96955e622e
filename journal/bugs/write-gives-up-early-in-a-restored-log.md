# In a restored log, `weir write` gave up after 10 s with no leader

Found by a black-box test by a model that had not written the code.

## How it showed

With `--wait 5m` and an outage of 20 s, it exited with 1 and spoke of an epoch that had ended.

## Cause

The command asked again who the log is only after a timeout. A validator with no leader does not confirm its epoch, and that error had no kind.

## Fix

The command waits out every failure that may pass, except an address that refuses connections. The error is now `ErrEpochNotWorking`, which has exit code 3.

## Test

`TestIdentifyWaitsOutWhatMayPass`. The script is `test/known/fixed/write-gives-up-early-in-a-restored-log.py`.

## Cost

A proxy with no validator behind it, or a log that is not founded, now shows only after `--wait`.
