# Over gRPC, a tail that was catching up made its client's writes time out

Found by a black-box test by a model that had not written the code.

## How it showed

On a line of 128 kbit/s with a queue of 4 s, small writes took up to 30 s while the same client's tail caught up. Some timed out in each of four runs. Over HTTP none did.

## Cause

All calls shared one connection, so an answer waited behind the records in the validator's socket as well as in the line's queue.

## Fix

Tails have a connection of their own, made when the first begins.

## Test

`TestWritesShareNoConnectionWithATail`. On the shaped line no write timed out in four runs, and they took about 4 s, as the queue does.

## Cost

A client that tails over gRPC holds two connections to its validator. Pages still share the first, and their reader chooses their size.
