# A worker with empty books ignored its consumer's start

It was found by a black-box test by a model that had not written the code.

## How it showed

A consumer was added with `--from 11`, and its worker applied all fifteen transfers. On a trimmed log it could not start at all.

## Cause

Both clients send an empty cursor as position 0, which replaced the operator's position.

## Fix

Each shard keeps its start: where it was added, or last moved. A claim at position 0 goes on there, so clients of 0.5.0 are cured too. A shard from level 4 has no start. Unless it is at position 0, it refuses such a claim, and names both ways to go on. A `trimmed` error now prints the cursor that it says to store.

## Test

`TestAWorkerWithNoCursorYetBeginsAtItsShardsStart`, `TestAnOldShardsStartIsNotGuessed`. The script is `test/known/fixed/exactly-once-worker-ignores-where-its-consumer-starts.py`.

## What was tried

Going on from the saved cursor was considered. Books that were emptied to be rebuilt would then miss everything before it.

## Cost

Level 5. Rebuilding the books of a consumer from 0.5.0 takes one `resume --from` first.
