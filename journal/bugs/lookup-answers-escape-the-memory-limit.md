# The answers of HTTP lookups were outside every limit

Found by a black-box test by a model that had not written the code.

## How it showed

2,500 connections each looked up a record of 256 KiB and were slow to read it. With a limit of 16 MiB, memory rose to 940 MiB.

## Cause

The answer was handed to fasthttp with no lease. Lists of gateways and the steps of a backup were too.

## Fix

All of them go through `answerBytes`, which charges an answer over 32 KiB until it has been sent, or refuses it with `over_capacity`.

## Test

`TestALargeAnswerOfALookupNeedsRoomInTheBudget`, which failed without the fix.

## What else was weighed

Charging the largest record before the lookup would refuse small ones too. So an answer exists for a moment before it is charged, but never waits uncharged.

## Cost

While the budget is spent, a large lookup or a step of a backup gets 429.
