# A tail over gRPC hung while one follower's disk did

Found by a black-box test by a model that had not written the code.

## How it showed

With one follower's reads hung, a tail that was catching up printed some of 400,000 records, and then nothing.

## Cause

A heavy tail asks its followers for their state every 50 ms. The transport counted the bytes of all its connections together, so those answers passed for the stalled stream's progress. And after any timeout the tail would have chosen that follower again.

## Fix

Each connection counts its own bytes. A tail keeps away for five minutes from a source that sent nothing, not even a keep-alive, for most of its timeout.

## Test

`TestOtherAnswersAreNoProgressForATail` and `TestAHeavyTailKeepsAwayFromAFollowerThatStalled`. The script is `test/known/fixed/grpc-tail-hangs-on-one-follower.py`.

## What else was weighed or tried

Leaving the endpoint in the usual way is not enough, since it answers the next probe.

## Cost

While the fault lasts, a heavy tail pauses for one timeout every five minutes.
