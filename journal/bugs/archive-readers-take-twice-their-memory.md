# Readers of the archive took twice their memory

It was found by a black-box test by a model that had not written the code.

## How it showed

Sixteen readers raised a validator's memory by 490 to 590 MiB, where the manual gave 256.

## Cause

The bound was on live objects, and the collector lets the heap double.

## Fix

The cache holds 128 MiB. The same readers raised the memory by 300 MiB, with their pages.

## Test

The script, which showed the bug before the fix.

## Cost

Six objects are in memory at once, and not twelve.
