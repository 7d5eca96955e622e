# After a restore, a key could not be rotated until writes had resumed

It was found by a black-box test by a model that had not written the code.

## How it showed

The lone restored validator refused `weir gateway rotate`. With three validators the second also lets writes resume, so the leaked key committed first.

## Cause

A lone recovered voter refused the command, and also the search for shared keys with which it begins.

## Fix

It takes both.

## Test

`TestAKeyCanBeRotatedBeforeARecoveredClusterWrites`, which failed before the fix. `TestARecoveredValidatorVouchesForNothingWhileItIsAlone` now tries every other kind of command.

## What was tried

Letting only the command through left the search to fail.

## Cost

As for [a revocation](no-revocation-before-writes-resume.md), a snapshot from just after a restore can acknowledge a rotation that is then lost. Its search can also miss a later gateway.
