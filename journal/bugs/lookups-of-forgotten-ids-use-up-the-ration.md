# Lookups of forgotten IDs used up every gateway's ration

Found by a black-box test by a model that had not written the code.

## How it showed

On an idle cluster with links of 10 ms, eight gateways got 17 answers in 20 s, and nearly all of a ninth's lookups got `lookups_busy`.

## Cause

[An earlier fix](lookup-too-old-is-not-final.md) put two round trips inside the time that is charged as work of the disk.

## Fix

A lookup's turn ends when it has read the disk. The bars have their own bound.

## Test

The script is `test/known/fixed/lookups-of-forgotten-ids-use-up-the-ration.py`.

## Cost

The second reading of the same key is not charged.
