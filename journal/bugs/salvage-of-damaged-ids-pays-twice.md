# A salvage of damaged IDs paid trimmed transfers again

It was found by a black-box test by a model that had not written the code.

## How it showed

One bit was flipped in a backup's tombstone. The salvage said `kept_through: 0`, and the outbox sent 20 trimmed transfers again, which all committed.

## Cause

Lost IDs were turned into lost records, so they counted as undone, and nothing kept them from being taken as new.

## Fix

Trimmed positions stay kept. The salvage writes a tombstone in place of the lost IDs, with a limit for each gateway: the damaged file's own watermark if that can be read, and otherwise the date of the next batch and the usual 10 s. A retry gets `too_old` with a position, so it stays in doubt and no client renews it.

No limit can stand for a random ID, or for one that was dated ahead. Unless the damaged file's footer shows that it held none, the salvage refuses. `--accept-doubles` overrides that, since the backup may be all that is left.

## Test

`TestASalvageUndoesNoTrimmedRecord` and `TestEveryRestoreAndSalvageKeepsItsWord`, which failed before the fix, and `TestASalvageOfAPrunedBackupThatHasLostIDs`.

## What was tried

Raising the gateways' limits in the replicated state was weighed. With no tombstone the answer is `too_old` at position 0, which tells clients that the write never committed, and they renew it. Refusing every random ID would also refuse renewed IDs, for ever.

## Cost

An undone write whose ID is no later than the limit is refused too. A salvage that has lost a whole file of IDs needs the flag.
