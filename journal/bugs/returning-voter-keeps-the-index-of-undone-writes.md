# A voter that returned after a vouch kept its index of the undone writes

It was found by a black-box test by a model that had not written the code.

## How it showed

A vouch undid a batch that the missing voter had applied. That voter came back as current, could not find 21 writes of the new epoch, and as leader committed them again.

## Cause

It had saved a file of IDs before the commit index. The batch passed for an uncommitted tail and was overwritten, but the index ignores positions that it already covers.

## Fix

While its IDs are ahead of what it has applied, a validator says how far they go. A peer whose epoch has undone that place calls it forked, as for an applied entry.

## Test

`TestAnEpochShowsWhichPeersHaveIndexedWhatItUndid` and `test/known/fixed/returning-voter-keeps-the-index-of-undone-writes.py`.

## Cost

None.
