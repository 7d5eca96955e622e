# Replaying readers crowded out writes

Found by a black-box test by a model that had not written the code.

## How it showed

On links of 40 Mbit/s, sixteen replays at each validator got over a third of a light load refused.

## Cause

TCP divides a link by connection. The bytes sent to readers counted only for records over 512 MiB and 65,536 positions from the end, and only at moments when the links were full.

## The fix

`spare.Link` paces readers of records from before a rush. Their rate halves each second while the rush lasts and the links are full, and otherwise doubles in 15 s. A reader that has only fallen behind during the rush is not paced, nor are backups and the archive.

## What it cost

Replays are slower for up to two minutes after the links were full. A long wait for the cores looks like full links, and slows them too. As their rate rises they fill the links again for a few seconds, which slows commits and can refuse some writes.

## Tests

`TestReplaysYieldFullLinksToWritesAndLiveReadersNeedNot` covers the rule. The script of this name shows it on real processes.
