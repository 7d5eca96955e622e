# A restore beside a live cluster stopped it, and lost its writes

It was found by a black-box test by a model that had not written the code.

## How it showed

A backup was restored on a host that could not reach the live majority. When the network was mended, both live validators exited, and the restored log lacked their writes.

## Cause

One peer's higher epoch stopped any validator.

## Fix

A pulse says whether its sender's epoch takes writes. A validator whose epoch has done so in the last ten seconds does not yield to one that takes none. A restored validator that has taken no write exits when it meets a working epoch, as does one whose voters work in such an epoch.

With the same members, a new epoch takes no write until it has met or removed one of any old majority. With new members or addresses it can, so there the command makes the operator name, with `--gone`, the old voters whose hosts do not answer.

## Test

`TestARestoredValidatorYieldsToTheClusterThatItMissed` and `TestOneFolderOfAHigherEpochStopsNoWorkingCluster`, which failed before the fix, and `TestAMovedClusterAccountsForAMajorityOfTheOld`.

## What was tried

The phase and the count of links in a pulse do not tell a working epoch from two of five that have rejoined, so it needed a new field. No program can tell a dead host from a cut, or a firewall that rejects from a closed port, so an operator's wrong word still makes two logs. If both take writes, the lower stops, as before.

## Cost

One field in the pulse. A survivor that was left running stops up to ten seconds later. If old folders make a majority before they meet the restored validator, that one exits, and the operator must stop them. A validator of 0.3.0 still yields to any higher epoch.
