# A validator panicked when clients gave up on queued writes

Found by a black-box test by a model that had not written the code.

## How it showed

4,000 clients each sent a write of 6 KB, the validator was paused for 0.7 s, and all but 95 of them hung up. On waking it panicked with `slice bounds out of range`.

## Cause

A desk has room for 48 requests, and assumed that it would never get more. The queue drops stale connections, so a round can have any size, and the number of cores is rounded down. One desk got up to 95.

## Fix

The desk itself cuts whatever it is given into groups of 48, so no caller has to get that right. The other places that slice into a buffer's spare room (`body.go`, `parse.go`, `encode.go`) were read: each checks or grows the room first.

## Test

`TestARoundOfAnySizeHasRoomForItsRequests` gives every size of round the largest requests. It panicked without the fix.

## What else was weighed

Rounding the cores up would also have done, but would leave the assumption in one file and its proof in another.

## Cost

None.
