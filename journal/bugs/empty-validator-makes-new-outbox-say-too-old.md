# An empty validator made a new outbox call earlier transfers `too_old`

Found by a black-box test by a model that had not written the code.

## How it showed

Behind a proxy, one new outbox in eight answered 410 for every transfer from before its first start, for good.

## Cause

It took an empty validator's level 0 for a log of 0.4.0, and stored a bar.

## Fix

`sender.confirm` believes a level of 4 or more from this log's identity, since that never falls within an epoch. For any lower one it asks `Gateway.Confirm`, which no empty validator can answer.

## Test

`TestAnEmptyValidatorBarsNoTransfer`. The script is `test/known/fixed/empty-validator-makes-new-outbox-say-too-old.py`.

## What else was weighed or tried

Checking the log's ID alone would still believe a validator that is behind.

## Cost

A check-in for each of those questions below level 4. A bar that 0.5.0 has already stored stays.
