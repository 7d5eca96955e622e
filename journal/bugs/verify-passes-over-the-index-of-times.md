# `weir verify` passed over damage to the index of times

A model that had not written the code found it, on 0.6.0.

## How it showed

Every `times-*` file of a stopped validator was overwritten, and `weir verify` exited with 0. Reads stayed right, since the validator makes such files again.

## Cause

It never opened those files. It also said nothing of a file of the ID index that could not be opened.

## Fix

It checks the checksum of each, and reports both. It does not compare a file with the log, since a whole file may rightly describe records that were cut off.

## Test

`TestVerifyFindsDamageInWhatAValidatorDerives`.

## Cost

It reads those files once.
