# `weir read` failed on a thin line by reading ahead

Found by a black-box test by a model that had not written the code.

## How it showed

On a line of 128 kbit/s, a read of a long log with records of 256 KiB printed four of them and exited with 1 or 3, over HTTP and gRPC.

## Cause

It fetched seven stretches at once on any line. Each got so little that its validator closed it as stalled.

## Fix

It fetches one, and begins others only after a page of 64 KiB or more has come at 256 KiB a second or faster.

## Test

`TestOnlyAWideLineIsSharedAmongStretches`. On the shaped line it now goes past the fourth record, by both protocols.

## Cost

Reading ahead begins a few pages later.
