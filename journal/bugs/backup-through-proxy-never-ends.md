# A backup through a proxy never ended

It was found by a black-box test by a model that had not written the code.

## How it showed

Behind a round robin, a backup copied the first MiB of a tombstone for ever.

## Cause

Each validator's tombstone is its own, so every answer from another validator started the copy over.

## Fix

The backup passes over such an answer and asks again, up to 100 times. It then starts over, and after three such starts it fails with the advice to name one validator.

## Test

`TestABackupThroughARoundRobinEnds`, which failed before the fix.

## What was tried

Failing at once would have left no way to back up through a proxy.

## Cost

Behind a proxy of N validators, a large tombstone is fetched about N times.
