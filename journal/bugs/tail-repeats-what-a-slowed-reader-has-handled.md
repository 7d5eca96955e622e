# `weir tail --consumer` repeated what a slowed reader had long handled

A model that had not written the code found it. It is what [an earlier fix](stopped-tail-repeats-a-whole-page.md) left.

## How it showed

A reader passed over 20,000 notes, and then took 25 ms for each payment. It was killed after 300 of those, and the next worker repeated 2,074 records, where the help allows the last second's.

## Cause

A portion was sized by the reader's earlier speed, and counted only as a whole.

## Fix

A portion ends at 48 KiB, so its write does not block. While it drains, the cursor follows the bytes that have left the pipe.

## Test

`TestTheCursorFollowsASlowReaderAndAQuickOneGetsFewPortions`. The script is `test/known/fixed/tail-repeats-what-a-slowed-reader-has-handled.py`.

## Cost

The tail waits for its reader more often. A quick one got about 440,000 records a second, and 400,000 before, on a busy machine. With Go's timers, which sleep a millisecond at least, it got a third as many. A socket tells only roughly how much is unread, so there the cursor may stay a portion behind.
