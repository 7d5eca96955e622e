# A power cut in a vouch turned a torn write into damage

It was found by the test that cuts the power at each step of each job.

## How it showed

A moved folder ended in a torn write. The power failed while it was opened, and it then counted as damaged, so no vouch would take it.

## Cause

A suspect folder keeps its torn tail, and gets a footer behind it. Until the next file exists, that tail is no longer short, which was the only sign of a tear.

## Fix

A folder that has only moved has its torn tail cut, like any other.

## Test

`TestEveryJobSurvivesAPowerLossAtAnyMoment`, which failed before the fix.

## What was tried

Nothing else.

## Cost

None.
