# After a second restore, a late validator's marker stopped every election

It was found by a black-box test by a model that had not written the code.

## How it showed

An empty validator joined a restored cluster that had no leader, and said that commits were lost.

## Cause

Its marker named another epoch that had taken writes on its host, and its freshly fetched state passed for an old folder.

## Fix

Only a voter's folder counts as outlived, and only by an epoch with no fewer restores behind it.

## Test

`test/known/fixed/second-restore-makes-a-late-validator-stop-elections.py`.

## Cost

None.
