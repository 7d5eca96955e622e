# One slow moment shrank a follower's syncs for good

It was found by a black-box test by a model that had not written the code. No release has it.

## How it showed

A follower with syncs of 200 ms kept up with 8 MB/s. After three seconds of slower syncs, it fell further behind for as long as the load lasted.

## Cause

[An attempt to speed up elections](slow-election-after-a-power-cut.md) chose smaller syncs, and compared them for ever with the rate of that slow moment.

## Fix

The attempt was undone.

## Test

A later limit follows the disk's gauge, and `TestASlowMomentDoesNotShrinkACatchUpsSyncsForGood` holds it to this.
