# A restart ended the hold on level 4

It was found by a black-box test by a model that had not written the code.

## How it showed

An outdated client held the level back. The validator that had taken its write was restarted, and a minute later the level rose for good.

## Cause

The hold lived only in that validator's memory.

## Fix

Pulses say how long a hold has left. Every validator takes the longest that it hears of, and saves it with its identity. A hold ends at level 4, since no later level refuses a client.

## Test

`TestAHoldOnTheLevelOutlastsRestartsAndALostDisk` and `test/known/fixed/restart-forgets-the-hold-on-level-four.py`.

## Cost

Four more fields in the identity, which older releases ignore, and at most one more sync a minute during such a hold.

## Why it needs no test

No program of 0.4.0 [runs beside this one](../serving-beside-one-release.md) any more. The code with this bug is gone, and its tests with it.
