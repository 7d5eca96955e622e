# Three of seven validators on old snapshots forked the log

It was found by a black-box test by a model that had not written the code.

## How it showed

Three validators grew to seven. After a power cut the first three started on snapshots from before that, and acknowledged a second write at a position, although their configurations listed all seven.

## Cause

The roll of a unanimous election came from the folders alone.

## Fix

Before a unanimous election, each voter names the peers in its configuration that its folder has never listed and that have not answered. The election waits for those as for a missing voter. One that has joined brings the newer members, which stops the election. `weir init --add` now puts the new name into every configuration. A marker that names a commit which no voter holds stops the election too, and so does the archive's newest manifest, which each candidate reads first.

If the configurations go back with the disks, every host has rebooted and no archive answers, all that the validators can read is what a true cluster of three holds after a power cut. That cluster must resume unaided, so no rule can tell the two apart. The guarantee states this limit.

## Test

`TestFoldersFromBeforeAGrowthWaitForTheirConfiguredPeers`, `TestAnArchiveThatHoldsMoreThanEveryVoterStopsAnElection`, `TestAPeerThatWasNeverAddedHoldsAnElectionOnlyWhileItIsAway` and `test/known/fixed/former-members-ignore-the-peers-in-their-files.py`.

## Cost

A configuration that lists a validator which never joined, and does not run, holds up a unanimous election. The status names it. With an archive, a unanimous election also waits for one read of it, for two seconds at most. Pulses carry the names while there is no leader.
