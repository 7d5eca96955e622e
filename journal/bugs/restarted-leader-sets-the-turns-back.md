# A restarted leader sets the outboxes' turns back

Found by a model that had not written the code, before the release.

## How it shows

Two validators restart 20 s after a restore, and one of them leads. An outbox at the third sends a void before an outbox at the others may send the payment that it has called `committed`. The sale is cancelled.

## Cause

Only the leader sent its count of the time, which had begun again at zero. The third validator kept its own.

## Fix

[Every validator sends its count.](../turns-after-a-restore.md) `test/known/fixed/restarted-leader-sets-the-turns-back.py` checks it, and `TestAValidatorThatJoinsLateTakesTheLeadersTurnOnceItHasListened` checks how a count is taken.
