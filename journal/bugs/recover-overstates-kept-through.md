# A forced recovery called changed positions unchanged

It was found by a black-box test by a model that had not written the code.

## How it showed

A leader took 20 writes that reached only its own disk. The other two went on, committed an outbox's 30 transfers at those positions, and lost their disks. The recovery from the old leader said `kept_through: 30`, so the outbox sent only 10 again and went on calling the other 20 `committed`.

## Cause

`kept_through` was the end of the folder's log, with its uncommitted tail.

## Fix

It is now the last position that the folder can show to be committed: by its stored commit index, its log's start, or a trim point whose entry it holds. The tail is still kept. The figure goes into the folder's label before anything changes, because the recovery commits the whole log, and a second attempt could not work it out again.

`checkInvariants` in `internal/operator/folder` checks this and three other relations between the log, the ID index and the state. Every restore, salvage and recovery runs it before it removes the label, and so do `weir vouch` and `weir verify`.

## Test

`TestARecoveryCallsOnlyCommittedRecordsUnchanged` cuts the power at each change of a recovery. The simulation's `TestAForcedRecoveryKeepsWhatItsFolderHeld` now compares the figure with the true log. Both failed before the fix.

## What was tried

The summary already had a committed position, but it trusted the checkpoint's index. A joiner fetches its checkpoint from a peer while its own log may end in replaced entries, so that proves nothing.

Without the checkpoint, a validator that was stopped within a second of its last commit knew too little, and `TestAReaderIsStoppedByARecoveryOrRewinds` failed. A validator now saves its commit index as it stops.

## Cost

After a recovery from a validator that was killed, clients undo and send again up to one batch more than was lost. A clean stop makes one more sync.

## A stop under load

The black box's drill then found `kept_through` one record below what a cleanly stopped survivor had served. The commit index was saved at a stop only if no write was on its way. It is now always saved (`TestAStopSavesWhatWasAppliedThoughMoreIsOnItsWay`).
