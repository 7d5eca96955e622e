# A wiped validator stops gaining in a rush

Found by a black-box test by a model that had not written the code.

## How it showed

Once a rush filled 95% of the disks' rate, one wiped validator of nine stayed behind until the load ended.

## Cause

The cluster held back for a voter that it could spare only if that was within eight seconds of the front.

## Fix

[Any voter that has been away gets slack,](../slack-for-one-voter.md) if that brings it back within 15 minutes.

## Test

`TestAVoterThatCameBackAloneGetsSlackOnlyIfItNeedsIt`.
