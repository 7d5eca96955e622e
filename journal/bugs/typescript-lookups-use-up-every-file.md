# The TypeScript client's lookups used up every file

A model that had not written the code found it, on 0.6.0.

## How it showed

With a limit of 1,024 open files, 5,000 writes at once all committed, but 2,222 of their lookups failed with `EMFILE`.

## Cause

Each lookup under way opened a connection of its own.

## Fix

A client has at most 256 lookups and reads of pages under way, and the rest wait in order. Node's `maxSockets` would also have counted tails, put a lease's renewal behind thousands of lookups, and run a waiting request's timers. A call that has waited for `timeoutMs` shares the next failure to get an answer, so that an outage does not take each 256 a timeout of their own.

At first that included `catching_up`. Another such model showed that a lookup in a healthy cluster then failed, unsent, behind 300 reads whose `minPosition` the log had yet to reach. That refusal is no longer shared.

## Test

"thousands of lookups at once take few connections" and "a call that waits for its turn ends with its signal, or with the failure of one before it". A third test beside them has the refusal.

## Cost

One client makes at most 256 lookups for each round trip. While 256 reads wait for a position, its lookups wait behind them.
