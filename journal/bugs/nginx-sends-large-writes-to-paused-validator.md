# nginx did not route large writes round a paused validator

Found by a black-box test by a model that had not written the code.

## How it showed

Every second transfer of 80 KB hung for the client's 10 s, for as long as a follower was paused.

## Cause

A request of 100 KB or more skipped the route that moves on, for one with 60 s to answer.

## Fix

It has a route of its own, which moves on after a 503 or 3 s of silence.

## Test

`TestNginxMovesOnFromAPausedUpstreamWithNoSmallWriteToLearnFrom`.

## What else was weighed or tried

The 500 ms of small writes would resend large ones that are only slow.

## Cost

A large request that takes over 3 s is sent twice, and its refusal reads `unknown`.
