# An absent member was taken for a holder of the archive's key

Found by a black-box test by a model that had not written the code.

## How it showed

No validator had the key, and one member was down. A new consumer was placed in the archive, and its worker got no record. Reads of trimmed records got `repairing`.

## Cause

The fix for a restarting holder counted every unheard member as one, and commands stored that guess.

## Fix

From level 5 on, the leader records in the log which members have a key, beginning with the entry that raises the level. The log speaks for any member that is out of reach.

## Test

`TestAValidatorWithoutTheArchivesKeySendsReadersOn`, and the script of this name.

## What else was weighed or tried

The first fix refused an add without `--from`, and `--skip-trimmed`, while their outcome depended on a silent member. It left reads waiting, and still applies below level 5.

## Cost

One entry whenever the holders change.
