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

With no limit at all, a trim of a long unindexed log would hold every other job of the upkeep. So by the code, a trim still falls back if it passes 128 MiB of whole blocks that are not yet indexed, or if a read fails. That has not been reproduced. Its cure is to summarize in steps, and delete nothing until the last.

## Cost

A summary may read two more blocks.
