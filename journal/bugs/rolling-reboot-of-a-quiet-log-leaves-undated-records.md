# A rolling reboot of a quiet log left a minute's records undated

A model that had not written the code found this for restarts on release 0.6.0. [Those were fixed](../checks-of-0.7.0-horizon.md#dates-after-a-lull), and its script still showed it once each restart was made a reboot.

## How it showed

A log had no write for an hour, and its three machines were rebooted in turn. The next record got no `time`, with every clock right and every validator up.

## Cause

A process on a machine that has just booted takes an hour's lull for a jump of the clocks, and waits a minute before it believes them. It did so even beside peers that had run all along.

## Fix

A pulse says whether its sender believes its own clock. A new process takes such a time at once, if a majority's clocks show it too. That peer would date records by it if it led, so no wrong date gets in that could not before. The belief passes from each machine to the next through the whole roll.

Waiting for a majority of believers was weighed, but two of three may be rebooted within a minute.

## What is left

If all machines boot together, nobody has a belief to pass on. That is [a known issue](../../docs/known-issues.md).

## Cost

Three bytes in each pulse. A peer of 0.6.0 does not send them.

## Test

`TestANewProcessBelievesAtOnceWhatAPeerAndAMajoritysClocksAgreeOn`.
