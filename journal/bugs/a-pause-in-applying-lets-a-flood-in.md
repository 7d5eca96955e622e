# A validator that paused in applying let a flood in

Found by the black-box check in CI.

## How it showed

The black box's check of shares [failed once](../occasional-failures.md#shares-in-the-black-box-which-is-only-partly-mended), at 2.04 against a limit of 2. Its histories showed a validator that applied nothing for half a second, and admitted three times as much of the flood meanwhile.

## Cause

A write left its gateway's bucket at its receipt, and entered it again only when the local log showed it. Receipts were charged only once the validator was a whole second behind.

## Fix

Once the log is 50 ms late for a receipt, receipts charge their own writes, and the log later passes over those positions. Writes that entered elsewhere are still charged late, which is the open bug `lagging-validators-each-give-a-flooder-a-share`. The black box fails too rarely for us to have measured a gain there.

## Test

`TestAFloodIsHeldToItsShareWhileNothingIsApplied`, and `TestEachPositionIsChargedOnceByItsReceiptOrTheLog`.

## What else was weighed or tried

Charging at every receipt that came before the log was simpler. But it changed the normal case too: in the model a flooder got 1.58 shares on a throttled disk, against a limit of 1.5, and a drain near capacity had a p99 of 152 ms, against 150.

## Cost

Each committed write takes a few more comparisons.
