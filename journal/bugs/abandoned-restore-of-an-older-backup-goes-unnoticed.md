# A restore of a much older backup was given up unnoticed

Found by a black-box test by a model that had not written the code.

## How it showed

A backup from before two restores was restored on the same hosts, and then given up. The old folders went on unasked, and a worker never got back the two records that it had undone.

## Cause

A host took the epoch that it had last served for an earlier one if that had fewer restores behind it.

## Fix

It now does so only if the folder descends from that epoch.

## Cost

None is known. A restore into [another data folder](abandoned-restore-in-another-folder-goes-unnoticed.md) needed a fix of its own.

## Test

`TestAFolderIsOutlivedByAnyRestoreThatItDoesNotDescendFrom` failed with the counts compared.
