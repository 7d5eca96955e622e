# On a thin line a tail never got past a large record

Found by a black-box test by a model that had not written the code.

## How it showed

At 200 kbit/s a tail fetched one record of 256 KiB again and again.

## Cause

Only a whole record showed that the validator was not silent.

## Fix

Each 4 KiB of an HTTP answer does, in both clients.

## Test

The conformance case "a tail waits for a record that keeps arriving".

## What else was weighed or tried

Counting every byte would let keep-alives hold a tail at a validator that is cut off. gRPC hands over only whole messages, so a tail over it still needs a timeout that fits its line.

## Cost

None.
