# A revocation was never confirmed on a slow bucket

It was found by a black-box test by a model that had not written the code.

## How it showed

A healthy bucket took 0.4 s for each request. `weir gateway revoke` said that the archive did not hold the command yet, and so did every repeat, long after it did.

## Cause

Each attempt commits an entry, and waited three seconds for the archive to reach the newest command. If a round of uploads took longer, every repeat moved the goal.

## Fix

An attempt waits for the last entry that changed any gateway's keys, which a repeat does not. Each validator keeps that in memory, and takes its checkpoint's entry after a start, so no stored state changes.

## Test

The script, which showed the bug before the fix, and `TestOnlyAChangeOfKeysIsOneToArchive`.

## Cost

None. While other keys change more often than a round takes, the answer still waits for those.
