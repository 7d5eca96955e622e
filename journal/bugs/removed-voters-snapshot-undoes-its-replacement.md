# A removed voter on a snapshot undid its own replacement

It was found by a black-box test by a model that had not written the code. 0.5.0 has it too.

## How it showed

v4 replaced v3, which was taken out of the members' `peers`. After a power cut v1 and v3 returned on snapshots, and v4 was still down. v3 won the election, and a second write was acknowledged at one position.

## Cause

[The first fix](one-snapshot-undoes-a-replacement.md) read only the candidate's own configuration, and nobody edits that of a removed validator.

## Fix

Each voter's pulse names the peers that may have replaced a voter by its own configuration, and the candidate waits for those.

## Test

The script, which showed the bug before the fix, and `TestFoldersFromBeforeAReplacementWaitForTheNewcomer`.

## Cost

One field in the pulses of validators that take no writes.
