# A stalled `PUT` got a final 400, and was then paid

Found by a black-box test by a model that had not written the code.

## How it showed

A caller was paused for 33 s between the headers and the body of a repeat.

## Cause

Every error in reading a body became `malformed`, the server's own timeout included. `examples/gateway` had the same mistake.

## Fix

Both answer 503 unless the whole body has arrived. A stall inside the headers drew a 400 from net/http itself, so the outbox now closes that connection with no answer.

## Test

`TestABodyThatBreaksOffGetsNoFinalAnswer`, `TestHeadersThatStallGetNoFinalAnswer` and `TestABodyThatBreaksOffIsToBeSentAgain`. The script is `test/known/fixed/stalled-repeat-gets-a-final-malformed.py`.

## What else was weighed or tried

Closing the connection would be as safe, but would not name the cause.

## Cost

A caller whose HTTP framing is always broken gets 503, and repeats.
