# Closing a month read a stale archive

It was found by a black-box test by a model that had not written the code.

## How it showed

The runbook's steps gave 50 of a month's 100 transfers, if the backup was pruned and archived.

## Cause

One step brought only the local folder up to date, and the next read the bucket.

## Fix

The step now says to run the whole recipe.

## Test

No Go test reads that step. The script that showed the bug follows it, and now finds all 100.

## What was tried

Nothing else.

## Cost

None.
