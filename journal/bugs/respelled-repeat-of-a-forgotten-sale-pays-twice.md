# A repeat of the last forgotten sale, in a changed spelling, was paid again

A model that had not written the code found it by reading [the fix for changed spellings](repeat-in-a-changed-spelling-pays-twice.md), and reproduced it in simulated time.

## How it showed

A sale was paid, the gateway's spelling was changed, and the log forgot the sale's ID, which was its highest. A repeat in the new spelling was then paid, for about every second reference.

## Cause

The outbox looked up the other spellings, and took `too_old` for a no. That is harmless if the repeat's own ID is too old as well. But the two share only their millisecond, and the rest is a hash, which may be higher.

## Fix

A spelling that the log may have forgotten counts as one that it holds.

## Test

`TestARepeatOfTheLastForgottenSaleInAChangedSpellingIsNotPaid`.
