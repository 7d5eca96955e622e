# A TypeScript worker repeated an uneven backlog

It was found by a black-box test by a model that had not written the code.

## How it showed

A synchronous worker passed over 100 notes, and took 25 ms for each of 500 payments. It made 1,750 payments for 302 records. One that awaited a timer before its work did the same.

## Cause

The first fix sized a call by the last alone, so quick records made the next outlast the lease, in every round. It also measured only up to the event loop's first turn.

## Fix

A portion at most doubles, and does not grow until the worker has passed one that took over two seconds. The measure is the longest gap between turns, and all of a process's workers count together.

## Test

"a synchronous worker renews its lease throughout a backlog" in `clients/typescript/test/consume.test.ts`. The script is `test/known/fixed/typescript-worker-repeats-an-uneven-backlog.py`.

## What was tried

Going on from the worker's unsaved place after a lapsed lease was considered, but it could undo an operator's move.

## Cost

Records that turned slow after a long run of quick ones could still [come twice](typescript-worker-that-slows-down-repeats-records.md), so [a thread has replaced this sizing](../pages-of-workers.md).
