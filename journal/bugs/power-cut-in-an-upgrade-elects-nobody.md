# After a power cut in an upgrade, nobody was elected

It was found by a black-box test by a model that had not written the code.

## How it showed

Two of three validators were upgraded, and the leader still ran 0.4.0. After a power cut, the old one held the longest log. All three ran with whole disks, and elected nobody.

## Cause

The new validators are unproved, so only a unanimous election could succeed. The old one refuses its vote to their shorter logs, and cannot stand in such an election.

## Fix

Below level 4, an unproved voter that hears every voter, and no leader, takes a census: the highest term and the longest log among them. It then votes for a candidate of 0.4.0 whose term is higher and whose log is no shorter. It follows such a leader, and any entry of that term proves it. The rule went into `test/model` first, which finds a loss if either condition is left out.

## What was tried

A new validator could copy the longer tail before it stands, but 0.4.0 gives a peer only committed entries. A plain vote for the old one would let it overwrite a write that only a third voter holds.

## Test

`TestAfterAPowerCutTheLongestLogWinsThoughItsReleaseKnowsNoProofs` fails without the fix. See also `TestAReleaseThatKnowsNoProofsIsNotElectedWithAShorterLog`, `TestACensusLosesNothing` and `test/known/fixed/power-cut-in-an-upgrade-elects-nobody.py`.

## Cost

None.
