# The TypeScript client called a healthy cluster unreachable

A model that had not written the code found it, on 0.6.0.

## How it showed

A program with one endpoint began a read, and then worked for 3.5 s without yielding. The read failed at once with `UnreachableError`, though it had 10 s.

## Cause

Node runs timers before it looks at sockets, so the timer of 3 s for a connection ended one that had not been given a chance.

## Fix

The 3 s pass in ten steps, and a spell without yielding costs only one. One more look at the socket would not do for TLS, which needs several. `timeoutMs` still goes by the clock, since the caller chose it.

## Test

"a connection outlasts a spell in which the program does not yield".

## Cost

A busy program takes longer to give up an endpoint that is really silent.
