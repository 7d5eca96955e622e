# A restarted validator forgot its fork

It was found by a black-box test by a model that had not written the code.

## How it showed

A validator that knew its last records to be given up served them again after a restart, while its peers were down.

## Cause

It kept the fork only in memory.

## Fix

It saves the names of the members from which it has forked, with its identity.

## Test

`TestARestartForgetsNoFork` and `test/known/fixed/restarted-validator-forgets-its-fork.py`.

## Cost

One more field in the identity, which older releases ignore.
