# Under a leader of 0.4.0, the second of two rebooted validators stayed unproved

It was found by a black-box test by a model that had not written the code.

## How it showed

Two of five rebooted during an upgrade. The second did not vote again until the leader changed.

## Cause

It gave up its Raft ID only once its state had the newest members, but it takes no entries until it has done so.

## Fix

It needs only the others to be a current majority.

## Test

`test/known/fixed/second-rebooted-validator-stays-unproved-in-an-upgrade.py`.

## Cost

None.
