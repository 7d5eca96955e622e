# A busy outbox exited, and blamed its disk

Found by a black-box test by a model that had not written the code.

## How it showed

Batches of old references in no order stopped every request for a minute, and the outbox then exited.

## Cause

Each reference read a chunk, a transaction had no bound on reads, and only a finished one counted as progress.

## Fix

A read counts as progress, and 32 of them end a transaction and a batch's step.

## Test

`TestRepeatsOfScatteredOldReferencesLeaveOthersTheirTurn`. The script is `test/known/fixed/busy-outbox-exits-and-blames-its-disk.py`.

## What else was weighed or tried

Counting reads alone would end the exit, and leave the stall.

## Cost

Such a batch takes more steps. Each scattered reference still reads a chunk.
