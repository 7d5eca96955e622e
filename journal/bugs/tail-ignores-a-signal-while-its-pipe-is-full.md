# `weir tail` ignores a signal while its pipe is full (open)

A model that had not written the code noted it as a lead.

The next program has stopped reading, and the tail is still running 15 s after SIGTERM. It ends once the reader reads on, or at a second signal.

It is blocked in a write, which the first signal does not interrupt. To give that write up would leave half of a record in the pipe, and a reader that is only slow would take it for a whole one. A fix must write only whole records that are sure to fit, and a record can be larger than the pipe. It was not built.

## Test

`test/known/bugs/tail-ignores-a-signal-while-its-pipe-is-full.py` shows it.
