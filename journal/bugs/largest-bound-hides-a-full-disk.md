# A bound near 2⁶³ bytes hid a full disk

It was found by a model that read the code.

## How it showed

In a unit test, no disk counted as full under that bound.

## Cause

The sum of the bound and the spare overflowed.

## Fix

The sum stops at the largest number.

## Test

`TestTheLargestBoundHidesNoFullDisk`.

## Cost

None.
