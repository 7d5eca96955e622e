# A validator answered `refused` for a write that it had just called `unknown`

Found by a black-box test by a model that had not written the code.

## How it showed

curl sent a write again by itself after its connection broke. It showed only `refused` with `no_leader`, and the write then committed.

## Cause

A validator with no leader refused every write without a look at its ID.

## Fix

It keeps the IDs that its last session left in doubt until it has another, and answers `unknown` for those.

## Test

`TestARepeatOfAWriteInDoubtIsNotCalledRefused`.

## What else was weighed or tried

A hidden resend that reaches another validator cannot be recognized, and one that is refused for lack of capacity is not. So the manual still warns of such libraries.

## Cost

16 bytes for each write in flight.
