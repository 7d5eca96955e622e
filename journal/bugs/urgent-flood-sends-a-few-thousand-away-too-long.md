# An urgent flood sent a few thousand gateways away for too long

Found by a black-box test by a model that had not written the code. [An earlier fix](urgent-flood-silences-others-among-many-gateways.md) caused it, and no release had it.

## How it showed

6,000 gateways waited on a cluster that could serve them in 3 s, and were told to stay away for 27 s.

## Cause

A validator at which the urgent gateway did not write spaced its waiting gateways by a fifteenth of the cluster's rate, as if there were always fifteen validators.

## Fix

It counts on an even part among the actual members. The hints are then 5 s.

## Tests

`TestAQuietIngressCountsOnItsEvenPartOfTheClusterForThoseCrowdedOut` covers the rule. The script of this name failed without the fix, on real processes.
