# `weir write` trusted a note whose sync had failed

Found by a black-box test by a model that had not written the code.

## How it showed

A sync of the note failed, a second run resumed it, and the power went. The third run doubled 513 or 1,025 lines.

## Cause

After a failed sync Linux keeps the pages readable, and does not write them. The second run took them for stored. Chunks also synced at the same time, and only one need hear of a failure.

## Fix

A run writes a resumed note's hashes again and syncs them before it sends anything. Syncs go one at a time, and a failure is remembered.

## Test

`TestAResumedNoteIsWrittenAgainBeforeItsLinesAreSent` and `TestAFailedSyncIsNeverForgotten`.

## What else was weighed or tried

A mark of the failure in the note would have to be stored on the disk that has just failed.

## Cost

A rerun writes up to 128 MiB once.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and keeps no note. `TestAJobThatIsKilledAnywhereIsFinishedFromAnotherHost` kills runs at any moment, and finishes each with none of its files.
