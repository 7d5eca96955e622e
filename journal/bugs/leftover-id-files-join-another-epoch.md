# Leftover files of IDs joined another epoch

It was found by a black-box test by a model that had not written the code.

## How it showed

After a restore, a folder was emptied but for its `ids-*` files. That validator joined, committed one ID twice, and called an undone write committed.

## Cause

Every epoch of a log shares the index's key, so the old files opened. The index then skipped each new record up to their last position.

## Fix

The IDs count only beside the files that name their history. A folder with no identity and no log deletes all its IDs before it takes a checkpoint. One with a checkpoint and no entry deletes the derived ones. The peers supply both again.

## Test

`TestIDFilesThatOutliveTheirLogAreNotBelieved` and `test/known/fixed/leftover-id-files-join-another-epoch.py`.

## What was tried

An epoch in each file's header was weighed. Sealed files rightly pass from one epoch to the next through backups, and a fork lies within one base epoch, so that would need a new format and still not tell the branches apart. Files that are copied by hand into a folder which has its own log are still believed.

## Cost

One more sync of the folder when an empty validator joins.
