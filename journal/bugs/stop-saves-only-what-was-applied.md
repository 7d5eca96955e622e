# A graceful stop saved only what had been applied

## How it showed

The conformance test stopped a sole validator just after two writes, and later recovered from that folder. Once, on crowded cores, clients were told that the log was kept through position 0, though it held both. They then send again, or undo, more than they need to.

## Cause

A write is answered before it is applied, and a stop saved the index that had been applied as its commit index.

## Fix

If the log holds all that Raft has given it, a stop saves Raft's commit index.

Our first guess was that a stop saved nothing, and we had begun to make it wait for a sync.

## Test

`TestAStopSavesWhatWasAcknowledgedThoughItIsNotApplied`, which failed without the fix.
