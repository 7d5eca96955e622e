# New addresses in `peers` worked until the first pause

Found by a black-box test by a model that had not written the code.

## How it showed

All three validators were given new peer addresses in their files. The cluster started and looked healthy, and stopped once its links had dropped.

## Cause

The configured addresses were dialled only until the log had been read. From then on only the log's were.

## Fix

A member with no link is sought at its listed and its configured address by turns, for 2 s each. Once there is a link, the listed one is checked again, so it still decides between two processes of one name.

## Test

`TestAPeerOutOfReachIsSoughtAtItsConfiguredAddressToo`, which failed without the fix.

## What else was weighed

Refusing to start would break the documented move of one validator, and leave no cluster to take the commands that change the addresses.

## Cost

Where the two addresses differ, a lost link can take 2 s longer to come back.
