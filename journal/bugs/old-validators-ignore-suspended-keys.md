# Validators of 0.4.0 ignored suspended keys

It was found by a black-box test by a model that had not written the code.

## How it showed

After a restore in the middle of an upgrade, two validators of 0.4.0 joined, and a revoked key's writes committed through them.

## Cause

Only the ingress looked at the suspension, and that release does not know the field.

## Fix

While the keys are suspended, a checkpoint has at least format 4, which 0.4.0 refuses, and the leader admits no such validator. The leader also orders no write meanwhile.

## Test

`TestRelease040RefusesACheckpointWhoseKeysAreSuspended`, `TestTheLeaderOrdersNoWriteWhileTheKeysAreSuspended`. The script is `test/known/fixed/old-validators-ignore-suspended-keys.py`.

## What was tried

Raising the log to level 4 at the restore was considered. It would pass the hold for outdated clients, and end the way back.

## Cost

Until the keys are confirmed, a majority must run 0.5.0 or later.
