# A restored cluster acknowledges writes on a minority

It was found by a black-box test by a model that had not written the code. The first fix was undone, and the second holds.

## How it shows

Three of five validators have rejoined after a restore, and one of them stops. The other two acknowledge a write, and it is gone with their disks.

## Cause

Writes resume once the voters are a majority of the members, and then need only a majority of those voters.

## What was tried first

In 0223e69 the change of members that let writes resume also gave each absent member an empty seat among Raft's voters, which its promotion or removal took away. That ended the bug, and needed no new format.

## How it failed

Black-box tests then showed four new bugs, which were worse than the old one.

- `seats-stop-a-regrowing-cluster`: the seats came with a promotion that did not check for a healthy majority of the new configuration. With one of the first three voters dead, six of seven validators had no leader. If its disk was lost, only another forced recovery helped.
- `seats-hide-a-full-disk` and `full-disk-beside-empty-seats-stops-commands`: a voter with a full disk took itself for one that the majority could spare, so writes, commands and trims hung. The alert for no validator to spare stayed silent too.
- `seats-shorten-the-election-timeout`: the timeout was fitted to two near voters while Raft needed a far third, so nobody was elected.

The last three have one root. Raft counted the seats, but `Roster.Majority` and `Roster.Voters` did not, and about a dozen places rely on those, as does the simulation's check of quorums.

## Fix

Raft is left alone. The leader gives no credit until a majority of the voters is also a majority of all validators, and the status says how many must vote. A recovery marks the members that it lists, so that one which is added later holds nothing up. The removal of a voter waits if it would undo that majority.

The first form of this stopped writes when a replacement for an absent validator got its vote, since three voters were then too few for four validators. So once an added one votes, one validator may be absent. `TestReplacingAValidatorThatNeverRejoinedStopsNoWrite` failed before that.

Holding back each answer was weighed too. Readers and retries would have to wait likewise, and with them every change of members.

## Test

`TestARestoredClusterCommitsOnlyOnAMajorityOfItsValidators`, which failed before the fix. It also removes, adds and replaces validators while one is absent.

## Cost

Writes used to resume with a bare majority. They now need four of five validators, or eight of nine, unless the operator removes the absent ones. Three validators need two, as before. A leader of 0.3.0 does not wait, and a recovery by 0.3.0 marks nobody.
