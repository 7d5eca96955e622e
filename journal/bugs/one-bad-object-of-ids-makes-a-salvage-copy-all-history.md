# One bad object of IDs made a salvage copy the whole history

It was found by a black-box test by a model that had not written the code.

## How it showed

A cluster kept 5 MiB of 60. With one wrong bit among the saved IDs, no salvage fitted a disk of 40 MiB.

## Cause

Any damaged run made the salvage start at the archive's first record.

## Fix

It keeps the intact runs, and makes a damaged one again from its records without storing them. Only if those are damaged or pruned too does it start at the first record.

## Test

`TestASalvageRemakesDamagedIDsAndKeepsNoneOfTheirRecords`, which failed before the fix.

## Cost

The run's records are read twice.
