# A TypeScript worker that slowed down suddenly repeated records

A model that had not written the code noted it as a lead. It is what [an earlier fix](typescript-worker-repeats-an-uneven-backlog.md) left.

## How it showed

A synchronous `apply` passed over 20,000 notes, and then took 25 ms for each of 500 payments. With no fault, it applied 312 of them twice.

## Cause

A call was sized by the speed of those before it. One that held the event loop for five seconds lost the lease, and its work was not saved.

## Fix

[A thread renews the lease](../pages-of-workers.md) while the loop is held, so no size is guessed.

## Test

"a worker keeps its lease through a call that holds the event loop" in `clients/typescript/test/consume.test.ts`. The script is `test/known/fixed/typescript-worker-that-slows-down-repeats-records.py`.

## Cost

One thread for each process that has workers. A process whose loop hangs keeps its shards for ten minutes.
