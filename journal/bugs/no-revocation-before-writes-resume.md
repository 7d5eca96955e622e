# After a restore, a revocation could not be repeated until writes had resumed

It was found by a black-box test by a model that had not written the code.

## How it showed

The restored validator refused to revoke a key or remove a token until a second one voted. With three validators that also lets writes resume, so the leaked key committed first.

## Cause

599e500 had a lone recovered voter refuse every command but a change of members, since it cannot tell its folder from an old snapshot.

## Fix

It now also takes the three commands that only take rights away: revoking a gateway, retiring keys and removing a token.

## Test

`TestRightsCanBeTakenAwayBeforeARecoveredClusterWrites`, which failed before the fix.

## What was tried

Having `weir restore` take the revocations was weighed. It would need new flags, and the manual's steps would still fail.

## Cost

A validator that is rolled back to a snapshot from just after a restore, and reaches no peer, can again acknowledge a revocation that is then lost. That takes two rare faults, while the refusal hit every restore.
