# A replica ignored voters whose names came back while it was down

It was found by a black-box test by a model that had not written the code.

## How it showed

The voters moved from v1-v3 to w1-w3, a replica stopped, and they moved back. The replica did not catch up until its folder was emptied.

## Cause

Its state listed v1-v3 as removed, and no other member was left to say that they were back. It could not tell them from the holders of removed certificates.

## Fix

At level 5 the leader commits a secret after each removal, which the removed validator never gets. A member names its newest secret to a peer that it takes for removed. A peer that answers with an HMAC of both names under that secret has been a member since, and its roster is believed.

## Test

`TestAMemberThatMissedTheReturnOfEveryOtherCatchesUp`, `TestARemovedValidatorKnowsNoPassThatCounts` and `test/known/fixed/replica-ignores-names-that-came-back.py`.

## Cost

One entry after each removal, and the last 64 secrets in the state. A member that has missed more, or that stopped between a removal and its secret, still needs an empty folder.
