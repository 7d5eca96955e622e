# Ctrl-C on a pipeline sometimes counted as success

Found by a black-box test by a model that had not written the code.

## How it showed

In about one try of ten, Ctrl-C on `export | weir write` gave exit code 0 and removed the note. The rerun doubled every line.

## Cause

The signal kills the export, which closes the pipe. It reaches the command's context through two goroutines, and the pipe's end could get there first.

## Fix

A run that read a pipe counts as finished only if no signal has come by 0.1 s after the pipe's end. That also covers a supervisor that signals the two processes one after the other. With `--format whole` the wait comes before the payload is sent, since the signal may have cut that short.

## Test

`TestASignalThatIsSeenAfterThePipesEndKeepsTheRun` and `TestAWholePayloadThatASignalCutShortIsNotSent`.

## What else was weighed or tried

`signal.Stop` waits only for signals that the runtime has already been given, and not for one that is still pending in the kernel. Nothing orders a signal before the end of a pipe, so this remains a wait: a delivery that takes over 0.1 s would still be missed.

`late-interrupt-doubles-a-pipeline` shows that, with a second between the two. No wait is long enough for every case, since a pipe that ends at a line break with no signal is just a finished input, and the command must then exit. It is the case of a writer that died between two lines.

Keeping the note of a finished run was built, and the script's rerun then asked. But so would any new job that begins as a finished one did, since the two see the same bytes and the same exit. It was undone.

## Cost

A command that reads a pipe takes up to 0.1 s longer.
