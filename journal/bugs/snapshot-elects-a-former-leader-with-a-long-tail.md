# A former leader's uncommitted entries let old folders ignore the newer members

It was found by a black-box test by a model that had not written the code. 0.5.0 forks too.

## How it showed

A leader of three was cut off with 100 writes in flight, and the others grew to five. After a power cut two returned on snapshots, and the newcomers ran but could not win. The former leader won among the old three, and one write was acknowledged at two positions.

## Cause

A newcomer that answered stopped the election only if the index of its members was beyond the candidate's log. That compared no terms.

## Fix

A newcomer's state is now compared with the candidate's log by term and index, as a listed member's is. One that is still reading its log counts as silent.

## Test

`TestALongTailOfAnOldTermOutweighsNoNewerMembers`, which failed before the fix, and the script.

## Cost

None.
