# A catch-up held a rush to a calm day's guess

Found by a black-box test by a model that had not written the code.

## How it showed

A disk was replaced under a normal load. A rush that then began committed 38% to 50% of capacity for the whole catch-up.

## Cause

Slack is a part of the usual rate, which was frozen while slack lasted. Outside a rush that rate is only a guess.

## The fix

If no rush has tested the usual rate in the last minute, a rush runs for 3 s with nothing held back (`flow/trial.go`). Such a trial can only raise the rate. It also mends a rate that slow disks had lowered just before the slack began.

## What else was considered

`TestARushThatBeginsUnderSlackFindsTheCapacityAndHasFairShares` kept 21% of goodput without the fix. `TestSlackDoesNotKeepTheRateOfDisksThatHaveRecovered` failed too.

## What it cost

Quick commits under slack could have raised the rate with no trial. We did not try that, since a throttled disk is quick until it is full, so the slack would vanish there.

## Tests

A catch-up in a rush loses a twentieth of its slack, and its first 3 s if the rush is new. The script of this name shows it on real processes.
