# A moved archive's records were called trimmed

It was found by a black-box test by a model that had not written the code.

## How it showed

Between `archive set --replace` and the first upload, a worker ended with `trimmed`, and was advised to give up records that were all there.

## Cause

With no progress reported, the archive's start was taken to be the trim point.

## Fix

`state.OldestServed` says that it is not yet known. Claims and new consumers then get `repairing`, and no resume skips.

## Test

`TestRecordsThatAnArchiveMayHoldAreNotCalledTrimmed`. The script is `test/known/fixed/claim-calls-a-failing-bucket-a-trim.py`.

## What was tried

Nothing else.

## Cost

A shard that really is trimmed hears so only once a new archive has reported.
