# A cluster that was restored onto full disks could not trim

It was found by a black-box test by a model that had not written the code.

## How it showed

The restored log left under 256 MiB free. The other validators copied it and stayed `joining`, while the lone voter refused every trim.

## Cause

Only a learner with room was promoted, and a lone recovered voter takes no trim.

## Fix

While writes wait for validators to rejoin, a learner needs no room to be promoted.

## Test

A row of `TestAMembersNextStep`, which failed before the fix.

## What was tried

Letting the lone voter trim would let a snapshot of it acknowledge one more kind of command.

## Cost

None.
