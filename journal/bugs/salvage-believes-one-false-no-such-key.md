# A salvage believed one wrong answer

It was found by a black-box test by a model that had not written the code.

## How it showed

A store said once that an object was missing, and a salvage gave its five records up.

## Cause

It asked only once.

## Fix

A salvage of an archive asks four times, over two seconds.

## Test

`TestASalvageGivesNothingUpForOneWrongAnswer`, which failed before the fix.

## Cost

Two seconds for each object that is really missing.
