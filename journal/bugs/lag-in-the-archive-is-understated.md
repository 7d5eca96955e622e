# A lag in the archive was understated

It was found by a black-box test by a model that had not written the code.

## How it showed

A consumer's lag fell from 73 s to 31 s when its unread records were trimmed into the archive.

## Cause

The time of the oldest untrimmed record stood for any earlier one.

## Fix

It is now the earliest time in the summary of the object that holds the record, which needs no key and no download of records.

## Test

`TestALagReachesIntoTheArchive`. The script is `test/known/fixed/lag-in-the-archive-is-understated.py`.

## What was tried

Keeping the last known time was considered. It would never fall while the consumer catches up, and a restart would forget it.

## Cost

The lag can be too high by one object's span. Each validator reads the manifest while a consumer is in the archive.
