# A forced recovery undid a trim whose entry was lost with its file

It was found by a black-box test by a model that had not written the code, as what was left of [an earlier bug](recover-undoes-a-fresh-trim.md).

## How it showed

A sole validator with a retention was killed just after `weir trim` had confirmed a trim through position 100, and lost its newest files. `weir recover --drop-from-damage` then undid all after position 71.

## Cause

For up to 5 s after a command, only its entry told of it. The checkpoint waited, so that the validators' disks would take turns.

## Fix

A trim makes a checkpoint due at once on every validator, and the leader confirms an operator's trim only when its own checkpoint holds it. The recovery already refused to end a log before the checkpoint's trim point.

## What was tried

Earlier attempts looked for other traces of the trim in the folder, and there are none. Giving this checkpoint the priority of one that frees space was weighed, and left: a retention can trim four times a second, which would starve the ID index on a slow disk.

## Test

`TestATrimIsConfirmedOnlyOnceACheckpointHoldsIt`, which failed before the fix. The first script passed after it.

## Cost

One more checkpoint for each trim, unless one was due anyway, and `weir trim` answers that much later. If the leader cannot save it, the command ends as unknown, and can be repeated.

A validator that dies between applying a trim and saving that checkpoint, and then loses the entry too, is still the same as one that lagged behind the trim. A recovery from either names what it undoes.
