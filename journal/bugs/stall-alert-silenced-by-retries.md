# One repeated write kept `WeirCommitsStalled` silent

Found by a black-box test by a model that had not written the code.

## How it showed

Nothing committed for 165 s, while a gateway repeated an old write every 5 s. The alert was not even pending.

## Cause

The rule counted answered duplicates as progress, and a duplicate needs no sync.

## Fix

The alert also fires on `weir_commits_stalled_seconds`, which is [the figure in the status](status-fine-while-disks-hang.md).

## Test

A case in `deploy/alerts_test.yaml`, which failed without the fix.

## What else was weighed

Dropping duplicates from the rule would raise the alert on a healthy cluster that is sent only repeats.

## Cost

None.

## Its test today

The case is "only repeats are answered, first with working disks and then with none".
