# A removed token moved a consumer through a stalled follower

It was found by a black-box test by a model that had not written the code.

## How it showed

A follower with a full disk took a claim 20 s after its token was removed. It answered `timed_out`, but the leader committed the claim, and the real worker got 2 of 22 records.

## Cause

A validator passed a barrier only if its own state refused an update, and an update named no token.

## Fix

Every claim and save follows a barrier, and its token is checked after that. From level 5 the log checks it again.

## Test

`TestAnUpdateThatFollowsItsTokensRemovalChangesNothing`, `TestAStalledFollowerJudgesNoClaim`. The script is `test/known/fixed/removed-token-moves-a-consumer-at-a-stalled-follower.py`.

## What was tried

Nothing else.

## Cost

One more round trip to the leader for each claim and save.
