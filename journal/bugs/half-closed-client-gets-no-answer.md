# A client that shut down its sending side got no answer

Found by the project's own checks of release 0.3.0.

## How it showed

A client sent a write and then shut down its sending side, as `nc -N` does. If the request waited 500 ms for a core, the connection was closed with no answer.

## Cause

A validator cannot tell that from a client that has given up, and dropped such requests unread, so as not to check and commit writes that nobody waits for.

## Fix

Such a request is now read and refused with `over_capacity`, with no signature check. A request that is not a plain write is served as usual.

## Test

`TestAClientThatShutsDownItsSendingSideIsAnsweredAfterALongWait`. Without the fix it got no answer.

## What else was tried or weighed

Sending a fixed refusal without reading would be cheaper, but would be wrong for a write that a proxy has resent, which must be answered `unknown`.

## Cost

A read, a parse and a send for each abandoned request. Those answers count as unheard, so a swamped validator begins to refuse sooner.
