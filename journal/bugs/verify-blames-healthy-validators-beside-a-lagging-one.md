# `weir verify --cluster` blamed healthy validators beside a lagging one

It was found by a black-box test by a model that had not written the code.

## How it showed

A validator that had missed a trim was said to hold records which the others lacked.

## Cause

Its stale status was checked with a read, which the archive answered.

## Fix

The status is asked for again after that read.

## Test

The script, which showed the bug before the fix.

## Cost

None.
