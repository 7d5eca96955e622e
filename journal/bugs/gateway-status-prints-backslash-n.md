# `weir status --gateway` printed its lines as one

Found by a black-box test by a model that had not written the code.

## How it showed

The lines were joined by a backslash and an n.

## Cause

The printer escapes control characters in a line, and was given several lines as one.

## Fix

It takes a list of lines. No other caller passed more than one.

## Test

The script is `test/known/fixed/gateway-status-prints-backslash-n.py`.

## Cost

None.
