# An absent member was taken for a holder of the archive's key

It was found by a black-box test by a model that had not written the code.

## How it showed

No validator had the key, and one member was down. A new consumer was placed in the archive, and its worker got no record.

## Cause

The fix for a restarting holder counted every unheard member as one, and commands stored that guess.

## Fix

An add without `--from`, and `--skip-trimmed`, are refused while their outcome depends on a silent member, which the answer names. For reads, a member that has never joined does not count.

This is partial. After a validator restarts while a member is down, a read of trimmed records there still gets `repairing`, until that member returns or is removed.

## Test

`TestAValidatorWithoutTheArchivesKeySendsReadersOn`.

## What was tried

Nothing else. Recording in the log who has a key would end the rest.

## Cost

Those two commands need a position meanwhile.
