# A write that named an earlier epoch committed after a restore

Found by a black-box test by a model that had not written the code.

## How it showed

A request that named epoch 1 began at an empty validator. The validator joined the restored log before the body had arrived, and all 60 writes committed in the new epoch.

## Cause

The check was only that the named epoch was not below the validator's, and a validator with no log has epoch 0. A validator of an ended epoch likewise took writes that named the later one.

## Fix

`CheckEpoch` passes only the epoch that the validator holds, and refuses while it holds none.

## Test

`TestAValidatorWithNoLogTakesNoWriteThatNamesAnEpoch` and `TestAWriteThatNamesAnotherEpochInEitherWayIsRefused`.

## What else was weighed or tried

The epoch could travel with each write into the ingress. That adds nothing: a validator that has a log keeps its epoch until it exits (`lineage.checkPeer`), so a verdict of "equal" still holds when the write is accepted.

## Cost

None.
