# A restore took a slow election for a lost majority

It was found by a black-box test by a model that had not written the code.

## How it showed

On disks with syncs of 1 s, a restore passed while two live validators were electing a leader. The restored validator then stopped them.

## Cause

A validator counted as running only if it could show a working majority within 2 s.

## Fix

A restore or a recovery refuses while any validator answers with this log's ID.

## Test

`TestNoEpochBeginsBesideAWorkingMajority`, which failed before the fix, and `TestWhatCountsAsARunningCluster`.

## What was tried

A longer wait would only move the fault to slower disks.

## Cost

Survivors must be stopped first, as the manual already said.
