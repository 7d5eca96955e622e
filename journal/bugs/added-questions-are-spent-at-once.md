# A passing failure beside a paused validator used up `--wait`

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** One of three endpoints was paused, and the others answered 502 for six seconds. `weir write --wait 10s` exited with 3, although they were back in time.

**Cause:** While its first question hung, the client asked each other endpoint only once. [An earlier fix](paused-and-dead-outlast-a-short-wait.md) had it spend all those questions in the same instant.

**Fix:** An added question that fails is repeated, at the pace of any other round, until the call ends. The finder's script then passed.

**Test:** `TestAFirstCallThatWaitsForAPausedValidatorAsksTheOthersAgain` failed without it.

**Cost:** In an outage, a client that has yet to learn its log asks up to twice as often in the second half of its time.
