# An upload that was cut short got the final outcome `invalid`

Found by a black-box test by a model that had not written the code.

## How it showed

A relay half-closed its connection in the middle of a request. `weir write` exited with 5, though a repeat would have committed.

## Cause

An early end of the body and bad chunks shared one error, `malformed`. The front ends also took every reason that they did not list for `invalid`.

## Fix

A connection notes whether its last read failed, and such a request is `unknown`. `Reason.Outcome` now classifies a failed request for both front ends and the Go client.

## Test

`TestBodyCutShortCommitsNothingAndIsNotInvalid`. The script is `test/known/fixed/cut-upload-gets-a-final-invalid.py`.

## What else was weighed or tried

Testing the error for `io.EOF` misses an end between two chunks, which fasthttp wraps in a type that cannot be unwrapped.

## Cost

None.
