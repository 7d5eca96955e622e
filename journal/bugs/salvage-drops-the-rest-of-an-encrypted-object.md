# A salvage dropped the rest of an encrypted object

It was found by a black-box test by a model that had not written the code.

## How it showed

One wrong bit cost 141 of 153 batches.

## Cause

Decryption stopped at the first bad chunk.

## Fix

A salvage decrypts each chunk of 64 KiB by itself. The same case now loses two batches. Damage to age's header still costs the object, and damage to the last chunk leaves only what precedes the first bad one.

## Test

`TestASalvageDecryptsPastDamage`, which failed before the fix.

## Cost

None.
