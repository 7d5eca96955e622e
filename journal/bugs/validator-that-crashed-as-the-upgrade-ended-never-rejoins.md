# A validator that crashed as the upgrade ended never rejoins (open)

A model that had not written the code found it in [a fix for snapshots from before a growth](../snapshots-from-before-a-growth.md).

## How it shows

A validator goes down just before the log rises to level 6, and stays down through a growth and a trim. It comes back intact, takes no checkpoint, and asks to be emptied.

## Cause

Below level 6 a folder names no stretch of history, so `state.MayHaveForked` cannot tell it from snapshots that went on by themselves. It does not look at the host's marker, which could.

## Why the fix stays

Without it, such snapshots bring their IDs into the grown log, and an ID commits twice. This costs one command. Trusting the marker was not tried.

## Test

`test/known/bugs/validator-that-crashed-as-the-upgrade-ended-never-rejoins.py`, which is expected to fail.
