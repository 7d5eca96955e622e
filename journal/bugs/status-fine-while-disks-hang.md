# The status said "taking writes" while nothing committed

Found by a black-box test by a model that had not written the code.

## How it showed

With both followers' disks hung for 40 s, `weir status` exited with 0, and showed the hung validators as current.

## Cause

The state went only by sessions and credit. A disk was blamed only if its validator was behind the others, and they had stopped too.

## Fix

Each validator notes how long the leader has held entries while no member has applied a new one. Past the 5 s for which a write waits, that is `flow.stalled_s` in the status. `weir status` then exits with 3, and the status page says so. A full disk, or one whose sync has taken over 5 s, is named whether or not its validator is behind.

## Test

`TestTheStatusShowsThatNothingCommitsAndWhoseDisksHang`, in the simulation, which failed without the fix, and `TestStatusWhileNothingCommits`.

## What else was weighed

The leader could have sent its own figure in grants. Pulses already say enough, also under a leader of an earlier release. `/readyz` is unchanged, since every validator would fail it at once.

## Cost

A validator whose disk is full no longer counts as current, so alerts for validators that are not current cover it too.
