# Replays used up a gateway's share

Found by a black-box test by a model that had not written the code.

## How it showed

In a rush, a client with no key repeated one record of a gateway that wrote twice a second. Then 23 of that gateway's 24 writes got `over_share`.

## Cause

A duplicate was charged to its gateway, although records carry their signatures, and so any reader can send one.

## Fix

Each ingress has a second bucket for a gateway's repeats (`flow/repeats.go`). For ten seconds after one of them, it asks its index about that gateway's IDs. A write that is surely new is judged by the gateway's own bucket. Any other is judged by the sum of both, which is just what the one bucket held before.

A request of one gateway that has a genuine new write is its own, so all of it is judged and charged as before. An outbox can thus send doubtful writes again ahead of new ones.

## What failed

`7fe300b8` judged a doubtful write by the second bucket alone, once the first was not full. After the black box's faults a flooder got up to three shares. The likely cause is that a restarted index rules out no random ID for a while. The flooder's new writes then took their rank, their pace and their place in the demand from a bucket that no commit filled. With the sum, passing for a repeat can only cost a gateway.

## What is left

[A gateway's lone retries](replays-get-a-gateways-retries-refused.md) compete with replays. And a validator whose log lags takes the newest records for new, so a replayer can use them against the gateway at that validator.

## Test

`TestReplaysLeaveAGatewayItsShare` and `TestReplaysInFlightLeaveAGatewayItsShare` fail with one bucket. The first includes an ordered replay that ends with a forgery. `TestAFlooderGainsNothingByIDsThatMayBeKnown` and `TestANewWriteThatIsHeldBackBuysNoRepeats` guard the share. The script is `test/known/fixed/replays-use-up-a-gateways-share.py`.

## Cost

A look at a table for each request, and after a repeat a question to the index's memory for each of that gateway's writes, outside the ingress's lock. The effect on speed was not measured.
