# One search turned off the check for reused positions

Found by a black-box test by a model that had not written the code.

## How it showed

After a restore, a client with no epoch made a search that found nothing. A tail that then resumed past ten reused positions got no error.

## Cause

The client kept one mark of how far it had read, for all its readers. Any page raised it, and a writer's `AcceptEpoch` turned the check off altogether.

## Fix

The mark is gone. A reader of pages passes each page's epoch to the next query. An epoch that is accepted after only writers have had the error does not count for readers that name none, until one of them has had it too.

## Test

The conformance case "no other call lets a reader past reused positions", for both clients.

## What else was weighed or tried

Raising the mark only for unfiltered pages would leave one reader able to lift the check for another.

## Cost

On a recovered log, a reader of pages that never gives an epoch gets one needless `EpochError`.
