# After a power cut, a run of `weir write` could never be finished

Found by a black-box test by a model that had not written the code.

## How it showed

The note's unsynced end read as zeros. The repeat asked, and `--resume` then waited for lines that did not exist.

## Cause

Each eight zeros counted as a line that had been sent.

## Fix

A note ends at its first hash of zeros, or at the one before if a sector's edge tore that. The same input gets the same IDs from there on, and they do not count as never sent.

## Test

`TestANoteThatAPowerCutLeftWithZerosIsResumed`.

## What else was weighed or tried

Checksums would need a new format. They would also mend the one case that is left, in which the zeros cover only the last few bytes of the last hash. That causes a question, and doubles nothing.

## Cost

None.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and keeps no note. `TestAJobThatIsKilledAnywhereIsFinishedFromAnotherHost` kills runs at any moment, and finishes each with none of its files.
