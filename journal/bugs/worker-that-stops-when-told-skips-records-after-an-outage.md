# A worker that stopped when it was told to skipped records after an outage

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

A TypeScript `apply` returned as soon as its signal had aborted. The cluster had no majority for eight seconds. The worker never got the 60 records that were left of its page, and showed no lag.

## Cause

Since [a fix](cut-off-worker-goes-on-beside-its-successor.md), the signal also aborts under a lease that goes on. A call that returned still counted its whole page as done, and that cursor could now be saved.

## Fix

In both clients, a page does not count if its call was told to stop for want of an answer, whatever it returns. A call that its own program cancels needed [a later fix](worker-that-stops-when-told-skips-records-at-a-shutdown.md).

## Test

`TestAWorkerThatHearsNothingIsToldToStopAndLaterGoesOn`, for both clients, and the script of this name.

## Cost

After an outage of over five seconds, a call that ignored its context and finished gets its page again, unless the worker stores its own cursor.
