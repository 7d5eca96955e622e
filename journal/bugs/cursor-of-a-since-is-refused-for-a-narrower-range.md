# The cursor of a `since` was refused for a narrower range, and taken for a wider one

Found by a black-box test by a model that had not written the code. [An earlier fix](cursor-of-a-since-skips-another-range.md) caused the first half, and no release has it.

## How it showed

The cursor of a read since January got `malformed` for February.

A look for the opposite mistake found two. The cursor of a read since February was taken for `created_since` January. And that of a month by IDs with a `since` was taken for the whole month. Both skipped records with no error.

## Cause

A `since` with no `until` has a hash of ten bits. To try the twelve months before a range would have let one wrong `since` in 80 pass, so none was tried. And any `since` passed whenever the read had no `until`, whatever it asked of the IDs' times.

## Fix

The first of a month now has a number of its own, from 1,024 to 2,047, which covers the years 2000 to 2084. No other time shares it, so a range tries the twelve months before it at no risk, as it does for every other bound. An unknown `since` passes only if the read has no end of either kind, and its `created_since` is the cursor's.

## Cost

For a read with no end, the cursor of another gateway or shard passes twice as often, from 8 times in a million. Like any other bound, a `since` that is not the first of a month must stay as it is once the range has an end.

## Test

Four cases of `TestACursorIsTakenOnlyWhereItHasPassedNoRecordOver`, and `TestNoEarlierRangeTakesTheCursorOfAMonthsStart`. They failed before the fix.
