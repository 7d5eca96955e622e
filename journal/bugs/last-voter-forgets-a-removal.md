# The last voter forgot a removal that its status had shown

Found by a black-box test by a model that had not written the code.

## How it showed

One of two validators on slow disks was removed, and stopped once it had left the list. The other was killed just then. It came back with both as voters, and committed nothing until the removed one was started.

## Cause

Raft changes the members when it applies an entry, and the commit index reaches the disk one sync later.

## Fix

A validator's status lists a removed member, as leaving, until its own disk has that commit index. Any voter that has saved it tells the others after a restart.

## What else was weighed

Applying a removal only after that sync would hold up every later entry. With two voters a restart could infer that the entry will commit, but not with four.

## Cost

A member leaves the list up to two syncs later.

## Test

`TestAVoterMayBeStoppedOnceTheStatusNoLongerListsIt` failed without the fix.
