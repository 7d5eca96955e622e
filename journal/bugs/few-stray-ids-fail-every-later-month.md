# A few stray IDs made every later month `trimmed`

Found on release 0.6.0 by a model that had not written the code.

## How it showed

One gateway committed 100 hashes with the version of a UUIDv7. Once they were trimmed, every range by the IDs' time got `trimmed`, though the nearest of them lay three years ahead. Eight IDs that were dated on purpose did the same.

## Cause

A summary keeps to its 8 or 32 intervals by closing the narrowest gap. Among dates that are centuries apart, that is the gap after the present.

## Fix

Gaps now close in this order: those after 2099, those of the past, those between IDs of the future, and never the one that follows the present. The present is the latest `time` of the summary's own records.

More intervals would only raise the number of IDs that it takes, and earlier releases could not read them.

## What is left

A trimmed ID that is dated in a later month does fail that month, as it must. So does one of the months between two such IDs, if a block had over seven of them before 2100, or the trimmed records over 31. A validator that serves the archive answers all of these. A summary that 0.6.0 has widened stays wide.

## Cost

None was measured. A summary with no ID of the future is as before.

## Test

`TestIDsOfTheFutureLeaveTheNextMonthsFree`.
