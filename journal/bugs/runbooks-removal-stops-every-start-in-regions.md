# In regions, the runbook's removal of a validator left every other unable to start

Found by a black-box test by a model that had not written the code.

## How it showed

After `v5` was removed and taken out of each `peers`, the running validators ignored the edit in silence. At their next start, all exited.

## Cause

`weir init` also lists each name under `regions`, and a name there that was no peer made the file invalid. A running validator passed over an invalid file for good.

## Fix

Only a founding or a restore at new addresses reads `regions`, so only those check its names. They refuse a name that is no peer if some peer has no region, since it may be mistyped. A running validator logs a warning once its file has failed to load for five seconds.

## Test

`TestRegionsMayNameARemovedPeerButNotAMistypedOne` has the rule. The script is `test/known/fixed/runbooks-removal-stops-every-start-in-regions.py`.

## Cost

A mistyped name under `regions` is reported by `weir found`, and no longer at the start.
