# A call that outlived its token moved a consumer

It was found by a black-box test by a model that had not written the code.

## How it showed

Two gRPC calls sent only their headers. The token was removed, and 45 s later their requests claimed a shard and saved the log's end. The real worker got 1 of 21 records.

## Cause

The token was checked before the request came, and never again.

## Fix

Both transports hand the token to `Claim` and `Save`, which check it after a barrier. From level 5 the update carries eight bytes of the token's hash, so the log also refuses one that is delayed after that check.

## Test

`TestACallThatOutlivesItsTokenClaimsNothing`, `TestAnUpdateThatFollowsItsTokensRemovalChangesNothing`. The script is `test/known/fixed/removed-token-still-moves-a-consumer.py`.

## What was tried

Nothing else.

## Cost

One more round trip to the leader for each claim and save, and nine bytes in its entry.
