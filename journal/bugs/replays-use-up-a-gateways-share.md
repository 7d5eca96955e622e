# Replays used up a gateway's share

Found by a black-box test by a model that had not written the code.

## How it showed

In a rush, a client with no key repeated one record of a gateway that wrote twice a second. Then 23 of that gateway's 24 writes got `over_share`.

## Cause

A duplicate was charged to its gateway, although records carry their signatures, and so any reader can send one.

## Fix

Each gateway has a second account at each ingress, for writes that commit nothing new. For ten seconds after any such write, the ingress asks its index about each ID before judging it. One that may be known, or forgotten, must fit both accounts, and is held only against the second. An ordered request goes by its last genuine write, so an outbox can send doubtful writes again ahead of a new one.

## What is still open

A gateway's own retry of a committed write is the same bytes as a replay, and shares that account. So in a rush, replays get such retries refused until either ends. The same holds for a new ID that the index cannot rule out. `test/known/bugs/replays-get-a-gateways-retries-refused.py` shows it.

## What does not work

These were worked through, and not built. A memory of recent duplicates fails against many different records. An account for each connection gives a replayer a new one with each connection, and is shared by all behind a proxy.

## Test

`TestReplaysLeaveAGatewayItsShare` fails with one account, and `TestAGatewayOverItsShareGainsNothingByIDsThatMayBeKnown` guards the share. The script is `test/known/fixed/replays-use-up-a-gateways-share.py`.

## Cost

After a duplicate, each offered write costs a question to the index's memory, outside the ingress's lock. A gateway may now send a share of repeats beside its share of new writes. The effect on speed was not measured.
