# A vouch for folders from before a restore gave up the archive's later records unasked

It was found by a black-box test by a model that had not written the code.

## How it showed

A restored cluster committed and archived positions 101 to 108. The folders from before the restore were started, and the status advised a vouch. That passed with no `--drop-archived`, and the archive then followed the new epoch.

## Cause

The archive's end did not count a restore's epoch. That suits an automatic start, which leaves the archive alone, but a vouch and a forced recovery went by it too.

## Fix

Both are now refused if any epoch that came later in the archive has records of its own, whatever its terms and positions. That includes a second restore of the same backup, and an ancestor that has taken the archive back. The status advises `--drop-archived` only where it also says that commits are lost.

## Test

`TestTheRecordsOfAnotherEpochCountOnlyAgainstANewOne`, and `test/known/fixed/vouch-drops-a-later-epochs-archived-records.py`, which showed the bug before the fix.

## Cost

Whoever abandons a restore that archived writes must give `--drop-archived`.
