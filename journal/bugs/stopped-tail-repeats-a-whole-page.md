# After a clean stop, `weir tail --consumer` repeated a whole page that its reader had handled

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

A reader took 20 records a second from the tail's pipe. The tail was stopped after 160 of 200, and the next worker began at position 1.

## Cause

Since [the fix for unread records](tail-saves-its-cursor-past-its-pipe.md), a page counted only once all of it had left the pipe, and a page can be a whole backlog.

## Fix

The command prints a page in portions that take its reader about a quarter of a second, and the cursor follows each.

## Test

`TestTheCursorFollowsASlowReaderAndAQuickOneGetsFewPortions`, and the script of this name.

## Cost

What is in the pipe at a stop comes again. A reader that slowed down suddenly [got a whole portion again](tail-repeats-what-a-slowed-reader-has-handled.md).
