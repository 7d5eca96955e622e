# A stray restore stops a cluster in the midst of an upgrade

It was found by a black-box test by a model that had not written the code. **It is open.**

## How it shows

A restore misses a live majority that needs a validator of 0.3.0. The cluster stays down until the restored validator is stopped.

## Cause

That release exits when it meets any higher epoch, so the others lose their leader. At first the restored validator often yielded before that. Since it [no longer yields to one peer's brief word](thawed-leader-ends-a-recovery.md), it does not. That fix stays, since its bug advised emptying the only good folder, and 0.3.0 alone does no better here.

## Test

`test/known/bugs/stray-restore-stops-a-mixed-cluster.py` shows the bug.
