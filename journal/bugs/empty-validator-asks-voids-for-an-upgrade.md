# An empty validator asked voids for an upgrade

Found by a black-box test by a model that had not written the code.

## How it showed

A validator with a new disk refused a void as `upgrade_needed`, in a log that needed none.

## Cause

It tested the level of a state that was not known to be current.

## Fix

Like an unknown gateway, too low a level counts only on a current state. Otherwise the reason is `catching_up`.

## Test

`TestOnlyACurrentValidatorAsksAVoidForAnUpgrade`. The script is `test/known/fixed/empty-validator-asks-voids-for-an-upgrade.py`.

## What else was weighed or tried

Testing for an empty state would miss a follower that has yet to apply the new level.

## Cost

Below level 4, a request with a void waits for a barrier.
