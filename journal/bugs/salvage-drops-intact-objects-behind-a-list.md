# One wrong bit in a list made a salvage drop all below it

It was found by a black-box test by a model that had not written the code.

## How it showed

A salvage gave up 63 of 70 records whose objects were intact.

## Cause

An archive had only one copy of each list.

## Fix

Lists are [kept twice](one-lost-state-object-bars-every-restore.md).

## Test

`TestNoVitalObjectHasOnlyOneCopy`, which failed before the fix.

## What was tried

Listing the folder `records` instead would take in undone epochs and objects that no manifest has signed.

## Cost

One more upload for each list.
