# `weir tail --consumer` saved its cursor past unread records, if its pipe was a socket

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

## How it showed

A Node program started the tail with `child_process.spawn`, whose pipe is a pair of Unix sockets. The program was killed having read none of 50 records, and the next worker began at position 51.

## Cause

[The earlier fix](tail-saves-its-cursor-past-its-pipe.md) waited only for a real pipe.

## Fix

It also waits until a socket has nothing unread. A reader that closes early empties the socket too, but leaves an error, which ends the tail.

## Test

`TestOutputCountsAsReadOnlyOnceItsReaderHasTakenIt`, and the script of this name.

## Cost

Output to a socket waits for its reader. Over TCP it shows only that the other host has received the records.
