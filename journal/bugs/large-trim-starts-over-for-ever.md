# A large trim started over for ever

It was found by a black-box test by a model that had not written the code.

## How it showed

When a round of reading the archive back took 26 s, the reading kept going back to position 0.

## Cause

Another validator took over after 15 s, found the last reading too old, and reset it.

## Fix

A round begins no read after five seconds, and after a slow round it reads fewer objects at once.

## Test

`TestOnASlowLinkAllRoundsButTheFirstEndBeforeOthersTakeOver`, which failed before the fix.

## Cost

More reports in the log during a slow reading.
