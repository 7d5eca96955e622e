# The scrub read only the page cache

It was found by a black-box test by a model that had not written the code.

## How it showed

A record went bad on the drive. The scrub reported 120 full passes, and found nothing.

## Cause

It read through the cache, and its own passes kept the pages there.

## Fix

Before the scrub reads a cached range of the log, the IDs or the state, it reads that from the drive too. If the two differ, the file's pages are dropped, and the usual repair follows. Dropping them always would have cost lookups their cache.

## Test

`TestTheScrubLooksUnderThePageCache` and `test/known/fixed/scrub-reads-only-the-cache.py`.

## Cost

The scrub of a small log now reads the drive, at the rate that a large one always had. On macOS nothing changes.
