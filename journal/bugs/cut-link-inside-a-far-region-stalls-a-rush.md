# A cut link inside a far region stalled a rush

Found by a black-box test by a model that had not written the code.

## How it showed

With one validator down and the link between the two of a far region cut, a rush fell to 2% for as long as the cut lasted.

## Cause

A far region's head always fed the rest of it, however often that had failed.

## Fix

A follower whose head has failed it three times in a row is fed from outside its region.

## Test

`TestAFarRegionWithNoLinksOfItsOwnIsFedFromOutside`. The script is `test/known/fixed/cut-link-inside-a-far-region-stalls-a-rush.py`.

## What else was weighed or tried

Doing so at the second failure, or when each had failed the other, made ordinary noise cost too many copies between regions in `TestNoiseDoesNotLoadTheLeadersLink`.

## Cost

One more copy between regions while the link is down. The rush is slow for the first few seconds of the cut.
