# Small writes kept a large one out at the smallest bound

Found by the project's own checks of release 0.3.0.

## How it showed

With `max_backlog_bytes` at its least, and a few small writes always in flight, a write of 256 KiB was refused for as long as it tried.

## Cause

It needs a validator's whole ceiling, and that was never empty.

## Fix

When a genuine write that needs over half of the ceiling is refused only for that, the validator keeps the room for its retry, for four horizons or until such a write is taken. It does so at most once in sixteen, so a gateway that never returns costs the others a quarter of that validator's time. A forgery reserves nothing.

## Test

`TestSmallWritesMakeRoomForALargeOne` failed without the fix. Two tests beside it hold the limits on the harm.

## What else was tried or weighed

Holding the write until the others have drained would need no retry, but would be a queue outside the bound. Lending one validator another's ceiling would break the bound in a partition.

## Cost

At such a bound, small writes are refused while the room is kept. A ceiling of over 513 KiB never reserves, and the default is many times that.
