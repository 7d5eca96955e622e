# A standby believed a stalled validator

It was found by a black-box test by a model that had not written the code.

## How it showed

Standbys that asked a follower with a full disk were told `shard_held` for five minutes after the shard was free.

## Cause

A validator gave that answer from its own state, and clients ask no other after it.

## Fix

Every claim follows a barrier, so a stalled validator says to ask another.

## Test

`TestAStalledFollowerJudgesNoClaim`. The script is `test/known/fixed/standby-believes-a-stalled-validator.py`.

## What was tried

Nothing else.

## Cost

A barrier for each of a standby's two claims a second.
