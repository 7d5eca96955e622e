# One snapshot undid the replacement of a voter

It was found by a black-box test by a model that had not written the code.

## How it showed

v4 replaced v3 while v2 was down. After a power cut, v1 returned on a snapshot from before v4's vote, and the removed v3 started with an empty folder. With v4 still down, v1 and v2 acknowledged a second write at one position. 0.5.0 does so too.

## Cause

An election did without one absent newcomer, since the two that must have forgotten it would be no minority of four. But after a removal, one of those two is no member.

## Fix

Even one is now awaited if a listed voter has lost its data, or if the configuration lists the newcomer and lacks a listed voter. If the removed one is on a snapshot too and is still under `peers`, the folders and configurations are those of a cluster whose newcomer never joined. The guarantee already asks that `peers` equal the members.

## Test

`TestFoldersFromBeforeAReplacementWaitForTheNewcomer`, which failed before the fix, and the script.

## Cost

A power cut that also costs a voter its disk makes the election wait for every replica and configured peer, or for a vouch.
