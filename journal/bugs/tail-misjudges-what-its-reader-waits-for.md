# A tail misjudged what its pipe's reader was waiting for

A model that had not written the code found three faults in [the look at a reader](tail-passes-the-last-read-of-a-stalled-reader.md), within minutes of that fix.

## How they showed

| Reader | Taken for | Harm |
| --- | --- | --- |
| It polls the pipe beside another pipe or a socket, as Python's `subprocess` and `socat` do. | At work | Its last read never counted, and a timed job never ended. That was new. |
| A script waits for a handler of another user. | At work | The same. |
| It rests in a `select` with no files, as Perl does. | Waiting | The cursor passed a record that it had not finished. |

## Cause

The tail guessed what a poll was for from the reader's other open files. And it judged by the readers that it could see, though one that it could not might be the true one.

## Fix

The tail reads the list of the poll or the select itself, which takes the same right as the look at the call. A pipe in an epoll set counts as an event loop's. Where the call is hidden, any poll is of the kind that it cannot see, and so is a reader with a child of another user. Those go by the two seconds, which is the known issue.

Taking every poll for a wait was simpler, but a handler that hangs on its database sleeps in one too.

## Test

The last case of `TestAReaderIsAtWorkUntilItWaitsForItsOwnPipe`, and in `test/known/fixed`, `tail-never-counts-a-hidden-reader-behind-a-script.py` and `tail-counts-the-record-of-a-handler-that-sleeps-in-select.py`. All three failed before.
