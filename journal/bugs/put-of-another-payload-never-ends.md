# Another payload for a `too_old` transfer got 503 for ever

Found by a black-box test by a model that had not written the code.

## How it showed

A caller that repeated until a final answer never finished, in a healthy cluster.

## Cause

The outbox waited for another payload to commit, under an ID that the log no longer took.

## Fix

It sends a void, and answers by the log's verdict on that.

## Test

`TestAnotherPayloadForATooOldTransferIsTooOld`. The script is `test/known/fixed/put-of-another-payload-never-ends.py`.

## What else was weighed or tried

Answering 410 from the row alone would trust rows that 0.5.0 gave up by a guess.

## Cost

A request to the log. Another payload for a `lost` transfer still gets 503, with the advice to cancel.
