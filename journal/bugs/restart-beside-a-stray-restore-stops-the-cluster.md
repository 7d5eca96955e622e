# A restart beside a stray restored validator stopped the live cluster

It was found by a black-box test by a model that had not written the code.

## How it showed

A restored validator yielded to the live majority, and its supervisor kept starting it. When a live validator restarted, both live ones exited, again and again.

## Cause

Nothing recorded that it had yielded. While the others had no leader, its higher epoch won.

## Fix

It notes that in its folder before it exits, and then refuses to start. `weir recover` clears the note.

## Test

`TestARestoredValidatorYieldsToTheClusterThatItMissed`, whose second start failed before the fix.

## What was tried

Nothing else.

## Cost

One field in the local state. If the restored validator first meets the others while they have no leader and are starting, they still yield to it, since that is just what old folders look like after a proper restore.

## Its test today

No validator now gives way to another epoch. In `TestAStrayRestoreStopsNoValidatorAndMisleadsNoClient`, a live validator meets the stray one while it has no leader. **The harm is back for validators of 0.4.0,** which still exit then, while a stray one of this release no longer yields. We saw that on real processes, after one restart.
