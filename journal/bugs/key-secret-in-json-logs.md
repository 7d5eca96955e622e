# Logging a key as JSON printed its secret

Found by a black-box test by a model that had not written the code.

## How it showed

`slog` with the JSON handler printed all 32 bytes.

## Cause

`Key` hid its secret only from package `fmt`.

## Fix

`Key.MarshalText` gives the same words as printing does.

## Test

`TestPrintingAKeyShowsNoSecret`.

## What else was weighed or tried

`LogValue` would miss a key inside another value. Leaving the field out of JSON would let a program store a key and silently read back one of zeros.

## Cost

A key cannot be stored as JSON.
