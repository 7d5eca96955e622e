# `weir write` gave up after up to twice `--wait`

Found by a black-box test by a model that had not written the code.

## How it showed

With `--wait 20s` it exited 39 s after the last commit.

## Cause

It compared counts only at the end of each whole period.

## Fix

It looks twenty times in a period, and counts from the last change.

## Test

`TestPatienceCountsFromTheLastCommit`.

## What else was weighed or tried

Nothing else.

## Cost

None.
