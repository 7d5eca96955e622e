# After a recovery from a joiner's folder, undone writes were too old

It was found by a black-box test by a model that had not written the code.

## How it showed

A joiner had copied the log through position 53 of a cluster that had trimmed through 80. After a recovery from it, the transfers at 54 to 80 got `too_old`, with no warning.

## Cause

The joiner's tombstone covered positions 1 to 43, but had the limits of the leader's whole file, which reached 80.

## Fix

A recovery or a restore that takes over any tombstone refuses if the horizon lies past `kept_through`. Such a folder holds only records that the cluster had trimmed. `--accept-too-old` goes on all the same, and the command then names the positions.

## Test

`TestARecoveryThatWouldBarUndoneWritesIsRefused`, which failed before the fix.

## What was tried

No lower limit is safe: nothing in the folder tells the IDs of positions 1 to 43 from those of 54 to 80. Counting 54 to 80 as trimmed needs a limit by date, which would have barred the writes after 80 too. Tombstones that never span the start of the log would end the refusal, but change how every validator seals and merges, and were not built.

## Cost

For the short time in which a joiner has not yet copied as far as the trim point, a recovery from it needs the flag.
