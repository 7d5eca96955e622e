# A vouch lifted a restore's suspension of the keys

Found by a black-box test by a model that had not written the code.

## How it showed

A restore suspended the keys, one of which had been revoked after the backup. Before anyone confirmed them, a reboot needed `weir vouch --confirm-keys`. The revoked key then wrote again.

## Cause

Each new epoch set the suspension from its own flag, which speaks only of what that epoch may have lost.

## Fix

A vouch, a recovery and a restore all keep a suspension that they inherit, and say so. Only `weir gateway confirm` ends one.

## What else was weighed

Refusing the flag would leave the same result behind one more step. Tokens are dropped in any case, so they had no such hole.

## Cost

One more command, after an epoch that follows an unconfirmed one. A vouch in a log that release 0.6.0 can still read behaves as before, since all validators must apply it alike.

## Test

`TestANewEpochLiftsNoSuspensionThatItInherits` failed without the fix.
