# Under the shipped unit, an outbox took its token from any user

Found by a black-box test by a model that had not written the code.

## How it showed

With the unit's `RestrictAddressFamilies=`, the outbox logged a warning, and a user who may not read the token got 200 with it.

## Cause

The question to the kernel needs `AF_NETLINK`, which the unit left out.

## Fix

The unit allows that family. It also drops `ProtectProc=invisible`, which would hide the callers' groups.

## Test

Only a script shows it, with a filter like the one that systemd makes. systemd itself was not run. The script is `test/known/fixed/shipped-unit-turns-off-the-outboxs-check-of-users.py`.

## What else was weighed or tried

Refusing to start without the check would stop every outbox that still has the older unit.

## Cost

The outbox can see other users' processes. An installed unit must be replaced.
