# Adding a validator stopped all writes in a cluster that was once restored

It was found by a black-box test by a model that had not written the code. It came with 71cd9db.

## How it showed

Two of three validators took writes after a restore, and a fourth was added to replace the dead one. Once it voted, every write was refused. The same followed when a replica that was down was listed as a voter.

## Cause

Writes wait until a majority of the voters is one of all validators, and three voters are too few for four. Replicas were marked as awaited too, which counted once they were to vote.

## Fix

Once an added validator votes, one may be absent. A recovery marks no replica. The first of those rules went when [answers came to wait in place of writes](restored-cluster-acks-on-a-minority.md), since three voters are enough for four validators then.

## Test

`TestReplacingAValidatorThatNeverRejoinedStopsNoWrite` and `TestAReplicaThatIsGivenAVoteAfterARecoveryHoldsUpNoWrite`, which failed before the fix.

## What was tried

Holding the promotion back would stall the runbook's step, which waits for that vote before the removal.

## Cost

None.
