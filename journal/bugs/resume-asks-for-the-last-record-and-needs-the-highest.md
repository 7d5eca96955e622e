# A resume asked for the last record, and needed the highest

It was found by a black-box test by a model that had not written the code.

## How it showed

A worker that was repeating records had last handled the second of five. The operator named that one, as asked, and two undone records' work stood.

## Cause

Three messages, the specification and an example said "last". Only a refusal said what to undo.

## Fix

All say "highest". Every resume of a stopped shard also says after which position to undo any work, whichever record was named.

## Test

`TestAStopEndsOnlyWithARecordAndSaysWhatToUndo`. The script is `test/known/fixed/resume-asks-for-the-last-record-and-needs-the-highest.py`.

## What was tried

Nothing else.

## Cost

The state holds these texts, so a log at level 4 still gives the old ones.
