# A leader that returned with an uncommitted tail was called forked

Found by a black-box test by a model that had not written the code.

## How it showed

In one run with random vouches, two validators said for a moment that they had forked from each other, just as one came back. Nothing had been lost, and it was current again within a second. On slow disks the script showed it in three runs of three.

## Cause

A follower notes a new epoch as soon as it takes that entry, and from then on took its own disk for settled up to there. Until the next sync, the disk still had the old leader's tail. So a peer that had applied the epoch's entry seemed to contradict it. Release 0.5.0 has the same rule.

## Fix

The disk counts as settled up to the epoch's entry only once it holds that entry.

## Test

The script is `test/known/fixed/returning-leader-with-a-tail-is-called-forked.py`.

## What else was weighed or tried

The first script slowed only the returning disk, and passed. The others had by then applied a later entry, which the rule does not compare.

## Cost

A real fork below the epoch's entry can go unnoticed until that entry is synced. A peer that has applied what the epoch undid is still ruled out at once.
