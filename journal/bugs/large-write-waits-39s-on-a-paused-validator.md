# A large write waited 39 s at a paused validator

Found by a black-box test by a model that had not written the code.

## How it showed

With two of five validators paused, one write of 250 KiB in ten gave up beside a healthy majority.

## Cause

Any timeout of a large write was taken for a thin line, and earned more time at every endpoint for a minute.

## Fix

A large write that has had a quarter of its timeout asks the same endpoint for its identity, and gets more time only if that is answered. The first attempt now gets through a line of 128 kbit/s, in 23 s and not 65 s.

## Test

`TestALargeWriteLeavesEachPausedValidatorAfterTheTimeout`.

## What else was weighed or tried

Bytes written to the socket say little of progress, since the kernel's buffers take much of the write at once.

## Cost

One more request for a slow large write. An endpoint that answers it and then stalls holds that attempt for up to 40 s. Over gRPC the question waits behind the upload, so a thin line needs a longer `Config.Timeout`.
