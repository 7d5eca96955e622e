# A validator without the key called the archive gone

It was found by a black-box test by a model that had not written the code.

## How it showed

With the key on two validators of three, about a third of equal reads ended with `trimmed`.

## Cause

A validator answered for the cluster from its own settings.

## Fix

Validators tell each other whether they have a key. One that has none answers `repairing` if a member may have, so clients of every release ask another. Claims, resumes and the status go by the same knowledge. Lookups needed [a later fix](keyless-validator-calls-an-archived-payload-trimmed.md).

## Test

`TestAValidatorWithoutTheArchivesKeySendsReadersOn`. The script is `test/known/fixed/one-keyless-validator-calls-the-archive-gone.py`.

## What was tried

Having clients ask every validator was considered. That would not cure older clients, or `--skip-trimmed`.

## Cost

A reader that reaches only keyless validators now retries, with a message that names the key.
