# A synchronous TypeScript worker repeated its backlog

It was found by a black-box test by a model that had not written the code.

## How it showed

At 8 ms a record, it applied the first 800 of 4,000 records nine times in a minute, and reported nothing.

## Cause

A save needs several turns of the event loop, and got none between pages until the lease had ended.

## Fix

After the process's workers have held the loop for a second, each waits for a save. Pages are also cut to about a second of such work, by the last call's speed, since one whole page could outlast the lease.

## Test

"a synchronous worker renews its lease throughout a backlog" in `clients/typescript/test/consume.test.ts`. The script is `test/known/fixed/typescript-worker-repeats-a-backlog.py`.

## What was tried

Going by a call's whole time was considered. It would shrink the pages of an asynchronous worker with a slow database to one record.

## Cost

A worker's first call gets one record. A synchronous one waits for a save each second.
