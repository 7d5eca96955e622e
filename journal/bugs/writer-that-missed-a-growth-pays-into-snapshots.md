# An outbox that had missed a growth trusted what snapshots from before it had answered

It is what remains of [a bug](whole-machine-snapshots-undo-a-growth.md). A model that had not written the code reproduced it.

## How it showed

An outbox was stopped while three validators grew to seven. After a power cut the three started on snapshots of their whole machines, and acknowledged a transfer. When the seven came back, the log lacked it. The outbox still said `committed`, since the growth had kept that position.

## Cause

The outbox took a kept position as proof that its own record was there. [Nothing can prevent the snapshots' answer](../snapshots-from-before-a-growth.md#an-attempt-to-refute-this), so that does not follow.

## Fix

[A growth puts every earlier answer in doubt](../snapshots-from-before-a-growth.md#mending-the-loss), until the outbox has looked it up.

## What remains

The clients tell any other writer that nothing was kept. An answer whose ID the log has forgotten cannot be checked.

## Test

`TestWhatSnapshotsFromBeforeAGrowthAnsweredIsSentAgain` and `test/known/fixed/writer-that-missed-a-growth-pays-into-snapshots.py`.

## Cost

One lookup for each row of an outbox, at each growth.
