# A cursor from snapshots of before the upgrade passes a growth

Found by a black-box test by a model that had not written the code. It is open, and is what remains of [another bug](reader-that-missed-a-growth-keeps-the-snapshots-records.md).

## How it shows

Snapshots from before both the upgrade from 0.6.0 and a growth serve a reader. It later goes on in the true log, skips one payment and gets another twice.

## Cause

Below level 6 a cursor names no stretch of history. Snapshots of whole machines may even run release 0.6.0, whose cursor can equal a true one byte for byte. Those that run this release rise to level 6 after a minute, which begins a stretch, so their later cursors are refused.

## What was weighed

| Option | Why it was not built |
| --- | --- |
| A growth refuses every cursor that names no stretch | It is sound. But each reader that has not read between the upgrade and a growth, such as a monthly job, would be told to undo everything, with no fault at all. |
| It refuses those past the upgrade's position or term | That ends the script's case, in which nothing is written between the snapshot and the upgrade. In a log that is in use the snapshots' positions lie before the upgrade's. |

## Test

`test/known/bugs/cursor-of-snapshots-from-before-the-upgrade-passes-a-growth.py` is expected to fail.
