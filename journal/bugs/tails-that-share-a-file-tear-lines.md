# Tails that shared an output cut into each other's lines

Found by a black-box test by a model that had not written the code.

## How it showed

Four workers of 0.6.0 appended a backlog to one file. Some records were on no line that parsed, and the cursors passed them.

## Cause

The buffer was filled to its last byte, so a write could end inside a line. Portions of 48 KiB had since hidden that for workers with small records, but not for large ones or other tails. A pipe also splits any write of over 4 KiB when it is full.

## Fix

The buffer is written out before a line that does not fit. Printers take turns by a POSIX lock on the output, which also covers the cutting of a torn line. One that keeps its turn for a second while there is room is taken to be paused, and the others go on without it.

## What else was weighed or tried

`flock` does not tell apart processes that inherited one descriptor, as a supervisor's do. Writes of 4 KiB need no lock, but take sixteen times the calls, and do not help a longer line. A lock with no end would let a paused worker stop its standby.

## Cost

Two system calls for each write, and up to a millisecond's wait where printers meet.

## Where else it was looked for

Every command that prints through `Lines` now writes whole lines.

## Test

`TestEveryWriteEndsWithALine` and `TestPrintersThatShareAPipeTearNoLine`.
