# A salvage undid trimmed records whose IDs were intact

It was found by a black-box test by a model that had not written the code.

## How it showed

A backup lost one old file, all of it trimmed long ago. The salvage set `kept_through` to 100 in a log that starts at 501, and the outbox paid 100 transfers again.

## Cause

The salvage looked for its start through the chain of files. When that was broken it started at the first record, took no saved ID, and counted every loss as undone.

## Fix

A salvage never undoes a position at or before the trim point. It moves its start past all that is trimmed and has saved IDs. At any other loss of trimmed records it seals the IDs of the intact records before it, takes the saved IDs of the lost ones, and starts the log anew behind it. A loss that lies across the trim point is split there. Its summary now describes what it restored.

With `--all-history` the trim point moves back to the restored log's start, so readers can undo, and a lost record is undone as before.

## Test

`TestASalvageUndoesNoTrimmedRecord`, and the seeded `TestEveryRestoreAndSalvageKeepsItsWord`. Both failed before the fix.

## What was tried

Moving the trim point back to before the loss was weighed and dropped. Readers would have had to undo settled history, and a tombstone's limit would still have barred the undone writes.

## Cost

None.
