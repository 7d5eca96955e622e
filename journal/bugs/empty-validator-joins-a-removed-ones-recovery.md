# An empty validator joined a removed validator's recovery

Found by a black-box test by a model that had not written the code.

## How it showed

A recovery was forced on a removed validator's folder, with `--members` naming itself and one emptied member. That member joined it while the true cluster was down, and served a log that lacked five acknowledged records.

## Cause

An empty validator waits to hear from all its `peers` before it joins a recovered epoch, except those that the epoch lists as removed. The recovery had itself just put the true members on that list.

## Fix

The state keeps apart the names that a recovery has dropped. Those excuse nobody until a majority has joined, also if the recovery is repeated. Names that the log itself had removed are excused as before.

## What else was weighed

Asking for `join_epoch` at every recovery would add a step to each, and break the scripts that follow the manual. [A timed wait](removed-validator-is-believed.md) had failed before.

## Cost

If `--members` leaves out a name that `peers` still lists, the operator must take it out there, or set `join_epoch`. The command says so.

## Test

`TestAnEmptyValidatorWaitsForThoseThatARecoveryHasLeftOut` failed without the fix. The first script now stops where it waits for that validator to join.
