# An outbox that woke in a checkpoint deleted the store of the one that had taken its folder

Found by a black-box test by a model that had not written the code.

## How it showed

On a network file system without locks, a host froze during a checkpoint. An outbox on another took the folder, and accepted 100 transfers. The first went on, and deleted the catalog, books and journal. Every waiting transfer was lost.

## Cause

A checkpoint removed every file that its own catalog did not need, and replaced any journal of the next number. Only a commit looked for the holder's file.

## Fix

An outbox looks for that file between listing the folder and removing anything. It makes each journal only if there is none of that name, and then looks again, so a successor always has higher numbers (`outbox/holder.go`).

## Test

`TestADisplacedOutboxLeavesItsSuccessorsFilesAlone`. The script is `test/known/fixed/paused-outbox-deletes-its-successors-files.py`.

## What else was weighed or tried

A look before each step leaves a gap, and a mount that hangs does so inside the step.

## Cost

Three more calls for each checkpoint, on network file systems only.
