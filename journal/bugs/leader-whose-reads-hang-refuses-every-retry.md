# A leader whose reads hung refused every retry

It was found by a black-box test by a model that had not written the code.

## How it showed

The leader's reads hung while its writes and syncs worked. It kept the lead, and every retry in the cluster got `lookups_busy`.

## Cause

A leader hands over when its lookups keep failing, but only a lookup that ended could fail.

## Fix

Lookups also count as failing once none has ended for three seconds while one runs, unless slow syncs or a pause explain that.

## Test

`TestAHungLookupIsAFailureUnlessSyncsAreSlowToo` and `test/known/fixed/leader-whose-reads-hang-refuses-every-retry.py`.

## Cost

Such a validator can be elected again later. It then hands over again, three seconds after the next lookup.
