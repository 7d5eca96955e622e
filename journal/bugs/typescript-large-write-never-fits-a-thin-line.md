# The TypeScript client's large write never committed on a thin line

Found by a black-box test by a model that had not written the code.

## How it showed

At 128 kbit/s a write of 256 KiB was still unknown after 90 s.

## Cause

Every request had the same timeout, whatever its size.

## Fix

As in Go, a large write gets more time if its endpoint answers another request meanwhile. It now commits in 23 s.

## Test

`clients/typescript/test/upload.test.ts`.

## What else was weighed or tried

More time after any timeout would have slowed failover, as it did in Go.

## Cost

One more request for a slow large write. An endpoint that answers it and then stalls holds that attempt for up to 40 s.

## Its test today

The case is "a large write outlasts the timeout at a validator that answers other requests".
