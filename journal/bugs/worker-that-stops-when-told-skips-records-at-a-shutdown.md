# A worker that stopped when it was told to skipped records at a shutdown

Found by a black-box test by a model that had not written the code. 0.5.0 behaves so too, though its Go client said that a page counts once `Apply` has returned.

## How it showed

An `apply` returned as soon as its signal had aborted. Its program was stopped in good order, and the next worker never got the 101 records that were left of that page.

## Cause

[The fix for an outage](worker-that-stops-when-told-skips-records-after-an-outage.md) still counted a page whose own program had cancelled it, and the release saved its cursor.

## Fix

In both clients, no page counts once its call's context has ended. A program's cancellation reaches that context a second late, so a call that finishes meanwhile counts.

## Test

`TestAPageComesAgainIfItsWorkerLeftItAtAShutdown` for Go, and the script of this name for TypeScript.

## What else was weighed or tried

With no such second, a job that cancels its worker from within its last call would get that page again in every run, where 0.5.0 counted it.

## Cost

A busy worker can take a second longer to stop. A call that takes longer than that comes again. One that watches some other context, and leaves records out, must still fail, since it looks just like that job's.
