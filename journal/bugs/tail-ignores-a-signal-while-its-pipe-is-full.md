# `weir tail` ignored a signal while its pipe is full

A model that had not written the code noted it as a lead.

The next program has stopped reading, and the tail is still running 15 s after SIGTERM. It ends once the reader reads on, or at a second signal.

It is blocked in a write, which the first signal does not interrupt. To give that write up would leave half of a record in the pipe, and a reader that is only slow would take it for a whole one.

## Fix

At the signal, every command enlarges the pipe or socket of its standard output, so the blocked write ends, and a reader stops after the record that it is printing. That costs nothing until then. Writing only what is sure to fit would have cost a wait before each write.

Only Linux can do this, and only up to its limits, by default 1 MiB for a user's pipe. Where the rest of a record still does not fit, the command waits for the reader or a second signal, and never cuts the record by itself.

## Test

`test/known/fixed/tail-ignores-a-signal-while-its-pipe-is-full.py` stops a tail, a worker and a read.
