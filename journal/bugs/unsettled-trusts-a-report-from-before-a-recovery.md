# `weir status --unsettled` trusts a report from before a recovery

Found by a model that had not written the code.

## How it shows

An outbox pays a sale, reports that nothing waits, and is switched off. A forced recovery loses the sale. The status lists no gateway, so the month would close without it.

## Cause

Validators keep and save the reports across epochs, though a report says only what is in the log of its own.

## Fix

A report from an earlier epoch is doubted, like one under a retired key, and the saved file names its epoch. Dropping the reports would have hidden a silent outbox behind its gateway's other one. An outbox also counts an unfinished recovery as waiting, and makes no last report if it has yet to follow one. `TestAReportFromBeforeTheEpochSettlesNothing` and `TestAnOutboxThatHasYetToFollowARestoreDoesNotReportThatNothingWaits` check these.
