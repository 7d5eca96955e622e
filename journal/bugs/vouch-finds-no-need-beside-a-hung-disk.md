# A vouch found no need beside a hung disk

It was found by a black-box test by a model that had not written the code.

## How it showed

One follower's disk hung and the other rebooted, so nothing committed. `weir vouch --without` exited with 0, and said that none was needed.

## Cause

The hung follower still answered heartbeats, so the leader stayed. Having a leader passed for working.

## Fix

The answer is that none is needed only while no entry waits for a commit. Once commits have stalled, a vouch that names a validator in reach is refused, and says to stop that one.

## Test

`TestAVouchBesideAHungDiskSaysToStopThatValidator` and `test/known/fixed/vouch-finds-no-need-beside-a-hung-disk.py`.

## Cost

None.
