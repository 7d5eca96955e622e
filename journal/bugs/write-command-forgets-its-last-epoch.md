# `weir write` could forget or ignore the last epoch that it had met

A model that had not written the code found it by reading.

## How it showed

The command went back to a cluster that a restore had replaced, though an earlier run had met the new one. That took an `--epoch` that was out of date, a run at the old cluster that overlapped the first at the new, or a run for another log under the same profile.

With no profile, or one in a read-only folder, it also stopped at the first growth or restore.

## Cause

The file held one line, which each run replaced, and the flag stood in for it.

## Fix

Runs only add lines, and take the latest of those and the flag. The user's own state folder serves where the profile's cannot.

## Test

`TestNoRunUndoesTheEpochThatAnotherHasKept` and `TestALaterRunOfAWriteDoesNotGoBackToAnOldCluster`.
