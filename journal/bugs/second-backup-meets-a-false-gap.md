# A second backup meets a gap that holds no record

Found on release 0.6.0 by a model that had not written the code. It is open.

## How it showed

A second backup held all ten records. A command followed, and a retention that waits for no backup trimmed the quiet log through that entry. The backup's next run was refused, though no record was missing between it and the cluster.

## Cause

A backup holds every entry, and retention trims through the end of a file, with any commands there. Only the followed backup's end holds it back to the last batch.

## What was weighed

Nothing was built.

| Option | Why not |
| --- | --- |
| End every trim at a batch | A quiet log would keep its last file of expired records on disk. A trim of a thousand commands, [which a quiet log needs](retention-stops-while-no-record-comes.md), would still stop the backup. |
| Let a backup skip entries with no records | Its parts must join, and a restore to an earlier moment or a salvage replays their commands. It needs a new format. |

Nothing is lost. The run says that it cannot go on, and the backup can still be restored.

## Test

`test/known/bugs/second-backup-meets-a-false-gap.py`, which is expected to fail.
