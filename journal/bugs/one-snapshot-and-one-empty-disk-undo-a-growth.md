# One snapshot and one empty disk undid a growth

It was found by a black-box test by a model that had not written the code.

## How it showed

Three validators grew to five while one was down. After a power cut that one, a snapshot and an empty folder elected a leader, and acknowledged a second write at a position.

## Cause

The roll came from the folders alone. The empty validator copied the old members from the other two, and so could not object.

## Fix

It is that of [former-members-ignore-the-peers-in-their-files](former-members-ignore-the-peers-in-their-files.md), which also says what remains.

## Test

`TestFoldersFromBeforeAGrowthWaitForTheirConfiguredPeers`, `TestAnAddedValidatorIsListedInEveryConfiguration` and `test/known/fixed/one-snapshot-and-one-empty-disk-undo-a-growth.py`.

## What was tried

Never counting an empty validator would close this form, but one lost disk and a power cut would then always need an operator.

## Cost

A configuration that lists a validator which never joined, and does not run, holds up a unanimous election. The status names it. Pulses carry the names while there is no leader.
