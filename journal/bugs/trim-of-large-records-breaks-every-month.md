# After a trim of large records, every range by the IDs' time failed

Found by a black-box test by a model that had not written the code.

## How it showed

After a trim of 1,100 records of 150,000 bytes, a range over three later ones got `trimmed`, for good.

## Cause

The index's block at one end of the trim used up the 128 MiB that may be read. The summary then fell back on one that covers all time.

## Fix

The cut blocks at the two ends no longer count against that limit.

## Test

`TestASummaryReadsTheBlocksAtItsEndsWhateverTheirSize`.

## What else was weighed or tried

With no limit at all, a trim of a long unindexed log would hold every other job of the upkeep. So a longer one is now [summarized in steps](ranges-say-trimmed-for-records-that-all-history-brought-back.md).

## Cost

A summary may read two more blocks.
