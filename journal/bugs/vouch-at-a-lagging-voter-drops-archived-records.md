# A vouch at a voter that knew of no archive gave up archived records

It was found by a black-box test by a model that had not written the code.

## How it showed

A voter was down while the archive was set. A vouch on its host later lost five archived records, with no word of that.

## Cause

Only the validator that took the command read the archive.

## Fix

The candidate reads its archive too before it stands, and tells the others where that ends, so the command is refused.

## Test

`TestAVouchGivesUpNothingThatTheArchiveHolds` and `test/known/fixed/vouch-at-a-lagging-voter-drops-archived-records.py`.

## Cost

None.
