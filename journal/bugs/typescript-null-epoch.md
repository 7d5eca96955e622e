# An epoch of `null` or `NaN` hid restores from the TypeScript client

Found by a black-box test by a model that had not written the code.

## How it showed

A reader passed what its storage gave for a missing epoch, and went through a restore with no error.

## Cause

The epoch was the one number that the constructor did not check. `null` counted as a named epoch, and every comparison with `NaN` is false.

## Fix

Every call that takes an epoch throws a `RangeError` unless it is a whole number.

## Test

"an epoch that is no whole number is an error, wherever it is given" in `clients/typescript/test/read.test.ts`.

## What else was weighed or tried

`null` could have meant no epoch. It more often means that a program has failed to store one, which its author should hear of.

## Cost

A program that passed `null` must pass `undefined`.
