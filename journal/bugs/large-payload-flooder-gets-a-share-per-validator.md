# A flooder with large payloads got a share at each validator

Found by a black-box test by a model that had not written the code.

## How it showed

On nine validators, a gateway that sent 16 KiB payloads to all of them got 5 to 6.4 shares.

## Cause

As its bucket drained, each validator admitted one write before it heard of the others'. A debt is capped at two depths and the last write, so all but one were forgiven.

## Fix

While gateways are limited, what writes of four times the mean size or more take beyond the mean adds up in that cap, for up to 15 of them.

## Test

`TestAFlooderGainsLittleFromLargeWrites`, in the model. Without the fix it failed for 4,000 and 16,000 bytes.

## What else was tried or weighed

Adding up the excess of every write, however small, lengthened pauses at a rush's onset. The count of waiting writes was then 19% off where it had been 4%, and the p99 after a disk slowed rose from 90 to 147 ms.

## Cost

A gateway with large writes pauses for longer if several were taken at once, but no longer than they take to repay, which `TestAGatewayWithLargeWritesWaitsOnlyForWhatItTook` holds. Counting from twice the mean size lengthened hints for no gain in the model.
