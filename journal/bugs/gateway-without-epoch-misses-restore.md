# A gateway with no epoch was not told of a restore that had lost its writes

Found by a black-box test by a model that had not written the code.

## How it showed

A gateway was down during a restore, and started with no `Config.Epoch`. Its next write was acknowledged at the position of a lost one, with no error.

## Cause

A client accepted the first epoch that it saw.

## Fix

On a log that lists any recovery, writes fail with an `EpochError` until the program has named or accepted an epoch. `weir write` and the outbox accept it themselves, since the one keeps no positions and the other stores its epoch.

## Test

The conformance case "a writer with no epoch hears of any recovery", for both clients.

## What else was weighed or tried

Requiring an epoch on every log would break programs whose logs have never been recovered, for no gain.

## Cost

A program that never stores an epoch gets the error at each start, once its log has been recovered.
