# A restore ignored an archive that still grew

It was found by a black-box test by a model that had not written the code.

## How it showed

A cluster was restored with `--gone` from the archive of one that still ran, and both then acknowledged writes.

## Cause

The restore only dialled the old addresses.

## Fix

With `--gone`, a restore or a recovery also watches the log's archive, and refuses if a new manifest appears. An idle one needed [a further fix](gone-misses-an-idle-old-cluster.md), and one that cannot reach the archive is not seen.

## Test

`TestNoClusterIsTakenForGoneWhileItsArchiveGrows`, which failed before the fix.

## What was tried

If the old cluster stopped writing at `diverged`, a mistaken restore could stop a live one.

## Cost

Such a command takes 40 s longer, if the archive has had an upload in the last hour.
