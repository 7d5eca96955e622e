# A restored cluster acknowledges writes on a minority

It was found by a black-box test by a model that had not written the code. **It is open:** one fix was tried, and undone.

## How it shows

Three of five validators have rejoined after a restore, and one of them stops. The other two acknowledge a write, and it is gone with their disks.

## Cause

Writes resume once the voters are a majority of the members, and then need only a majority of those voters.

## What was tried

In 0223e69 the change of members that let writes resume also gave each absent member an empty seat among Raft's voters, which its promotion or removal took away. That ended the bug, and needed no new format.

## How it failed

Black-box tests then showed four new bugs, which were worse than the old one.

- `seats-stop-a-regrowing-cluster`: the seats came with a promotion that did not check for a healthy majority of the new configuration. With one of the first three voters dead, six of seven validators had no leader. If its disk was lost, only another forced recovery helped.
- `seats-hide-a-full-disk` and `full-disk-beside-empty-seats-stops-commands`: a voter with a full disk took itself for one that the majority could spare, so writes, commands and trims hung. The alert for no validator to spare stayed silent too.
- `seats-shorten-the-election-timeout`: the timeout was fitted to two near voters while Raft needed a far third, so nobody was elected.

The last three have one root. Raft counted the seats, but `Roster.Majority` and `Roster.Voters` did not, and about a dozen places rely on those, as does the simulation's check of quorums.

## What is left to try

- Seats that the roster counts too, so that there is one notion of a majority. The leader must hold the seats, and writes, back until the healthy voters are a majority of the members, while promotions go on. Validators of 0.3.0 would still count without them.
- Leave Raft alone, and hold back each answer until a majority of the members have stored the write. Reads would have to wait likewise.

Waiting for more members before writes resume would break the promise of writes with a majority.

## Test

`test/known/bugs/restored-cluster-acks-on-a-minority.py` shows the bug.
