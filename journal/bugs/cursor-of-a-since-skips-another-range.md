# The cursor of a read with only `since` was taken for an earlier range

Found by a black-box test by a model that had not written the code.

## How it showed

January, read from the cursor of a read since February, was empty, and the command exited with 0.

## Cause

A `since` with no `until` was left out of [the cursor's tag](../tags-in-cursors.md), so that `weir tail --since` can be resumed with the cursor alone.

## Fix

Such a `since` gets a tag below 1,024. A range with an end takes it only with the same `since`. An open one takes any rest that small, so a tail is resumed as before. At first a new `created_until` did not count as an end, so a month by the IDs' time was still empty, as another such model showed. Now it does.

## What else was weighed or tried

A whole tag would refuse the help's own way to resume, and a program whose `since` moves with the clock. No order of times fits in 28 bits beside the other parts. A mark with no time in it would refuse a range that only gains an end. An earlier `since` on an open range is still taken, and goes on after the cursor, just as for a reader that began with `from` or at the log's end.

## Cost

A wrong `since` passes once in 1,023 times. For an open range, a cursor of another gateway or shard passes 4 to 170 times in a million.

A later `since` with an end was refused, though it is narrower, until [a further fix](cursor-of-a-since-is-refused-for-a-narrower-range.md).

## Where else it was looked for

`created_since` and both ends always had whole tags.

## Test

`TestACursorIsTakenOnlyWhereItHasPassedNoRecordOver`.
