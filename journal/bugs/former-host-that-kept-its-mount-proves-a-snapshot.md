# Below level 4, a former host that kept its mount proved a snapshot

It was found by the model that made the earlier fix.

## How it showed

A voter ran on another host, and then on its first with the folder as it was at the move. A second write was acknowledged at one position.

## Cause

Below level 4 the log names no start, and only [a new mount](former-host-proves-a-snapshot-in-an-upgrade.md) voided the marker.

## Fix

Below level 4, each validator saves the last proved start that it has seen of each voter, and voids earlier ones as if the log had named it.

## What remains

A sole voter has no witness, and a voter of 0.4.0 or one that was away is none. The former host's memory, mount and folder are then exactly as after a plain restart, which must need no operator. [A lease](sole-voters-former-host-proves-a-snapshot.md) has since ended that.

## Test

`TestBelowLevel4AVoterThatSawALaterStartVoidsAFormerHostsMarker` and `test/known/fixed/former-host-that-kept-its-mount-proves-a-snapshot.py`.

## Cost

One small write when a peer is proved, during an upgrade from 0.4.0.
