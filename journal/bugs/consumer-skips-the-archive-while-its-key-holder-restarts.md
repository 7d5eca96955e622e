# A consumer skipped the archive while the key's holder restarted

It was found by a black-box test by a model that had not written the code.

## How it showed

Only one validator had the archive's key. While it was down, a new consumer began after the archive, and `--skip-trimmed` gave archived records up.

## Cause

The others noted who had the key only when asked, and took an unheard member for keyless.

## Fix

They note it each second. A member that has not said so, or runs an older release, may have the key.

## Test

`TestAValidatorWithoutTheArchivesKeySendsReadersOn`. The script is `test/known/fixed/consumer-skips-the-archive-while-its-key-holder-restarts.py`.

## What was tried

Nothing else.

## Cost

Where nobody has the key, a validator that has not heard from every member since its start answers `repairing` in place of `trimmed`.
