# By default the clients left undated records out of a range

Found by a black-box test by a model that had not written the code.

## How it showed

Five of fifteen records committed while the clocks disagreed. A read of the last hour gave ten, and no error.

## Cause

A filter's zero value meant `count`, in both clients. That is the choice which the API refuses to assume.

## Fix

A page that has left a record out fails the read with `malformed`, unless the filter has `CountUndated`.

## Test

The conformance case "an undated record is not left out unasked", and `TestAnUndatedRecordIsNotLeftOutUnaskedOverGRPC`. The script is `test/known/fixed/go-client-leaves-undated-records-out.py`.

## What else was weighed or tried

Leaving the parameter out would let the validator decide. But 0.4.0 would then give a range its old meaning, and 0.5.0 could return an empty page for ever.

## Cost

A program that reads the count must now ask for it.
