# Vouching for copies that are not the newest loses writes in the same epoch

It was a known gap, and was shown by a black-box test by a model that had not written the code. **It is open.**

## How it shows

The folders of two of three validators are copied, and twenty more writes commit. The copies are put back and vouched for while the third is down. The writes are gone, and the epoch is unchanged.

## Cause

A vouch takes the operator's word. An old copy holds the same bytes as the newest copy of a cluster that stopped sooner.

## What was tried

A vouch was made to leave the validator in doubt, so that its vote counts only if every voter agrees. On real processes that failed both ways. With the newest copies and the third validator down, the cluster took no writes, which breaks the promise that a majority's vouch is enough. And if the third had been down during the twenty writes, all three agreed, and the writes were lost as before.

So only a new epoch for every vouch can tell clients. Each folder is vouched for alone, and none knows where the log will end once they meet. Validators would then state different ends for one epoch, and a newer folder that came late would fork the log. Beginning the epoch in the log instead needs a new level, and validators that change their epoch while they run, which the check of each write's epoch rules out. `weir recover` begins an epoch from one folder, and is the cure when in doubt.

## Test

`test/known/bugs/vouching-for-an-old-copy.py` shows the bug.

## Its test today

[A vouch now begins an epoch](../vouched-epochs.md), which has ended it. `TestVouchingForOldCopiesProvesNothing` plays these steps, and `TestGoingOnWithoutAVoterBeginsAnEpoch` demands the new epoch.
