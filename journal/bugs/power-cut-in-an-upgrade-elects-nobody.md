# After a power cut in an upgrade, nobody was elected

It was found by a black-box test by a model that had not written the code. **It is still open.**

## How it showed

Two of three validators were upgraded, and the leader still ran 0.4.0. After a power cut, the old one held the longest log. All three ran with whole disks, and elected nobody. The status said only that there was no leader yet.

## Cause

The new validators are unproved, so only a unanimous election can succeed. The old one refuses its vote to their shorter logs, and cannot stand in such an election.

## What was tried

Both ways round it were weighed, and neither was built. A new validator could copy the longer tail before it stands, but 0.4.0 gives a peer only committed entries. The new ones could vote for the old one, but it would win on a majority, and so could overwrite a write that only a third voter holds.

The status now names the validator to upgrade, whichever validator it is seen from, and the runbook gives that step.

## Test

`test/known/bugs/power-cut-in-an-upgrade-elects-nobody.py`, which is expected to fail.
