# Ctrl-C on a pipeline sometimes counted as success again

Found by a black-box test by a model that had not written the code.

## How it showed

In 1 to 5 of 100 tries, Ctrl-C on `export | weir write` gave exit code 0.

## Cause

[The first fix](ctrl-c-on-a-pipeline-exits-0.md) waited for a signal before it removed a run's note. The wait and its test were deleted with the notes.

## Fix

The reader waits 0.1 s for a signal at the end of every pipe, whatever the format.

## Test

`TestASignalThatIsSeenAfterThePipesEndFailsTheJob`. The script is `test/known/fixed/ctrl-c-on-a-pipeline-exits-0-again.py`.

## What else was weighed or tried

Nothing orders a signal before a pipe's end, so one that takes over 0.1 s is still missed.

## Cost

A command that reads a pipe takes about 0.1 s longer.
