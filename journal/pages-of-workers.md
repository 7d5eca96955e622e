# The size of a worker's page

A page counts only as a whole. [A Go job](bugs/job-with-a-time-limit-repeats-one-page-for-ever.md) whose first page outlasted its time limit never went on. TypeScript sized each call by the speed of the last, and [a sudden slowdown](bugs/typescript-worker-that-slows-down-repeats-records.md) cost the lease. This replaces [that sizing](bugs/typescript-worker-repeats-an-uneven-backlog.md).

## Options

No size but one record is safe against every slowdown, so either every call gets one, or nothing but the repeats after a crash may depend on the size.

These are records a second, for one worker that reads a backlog of 300,000 over HTTP from one validator. Each is the median of three runs, on a machine whose other load was two to four times its 32 cores, so only large differences count. A call that waits 2 ms stands for a write in batches.

| Client | Go, empty call | Go, 2 ms a call | TypeScript, empty call | TypeScript, 2 ms a call |
| --- | --- | --- | --- | --- |
| Release 0.6.0 | 559,000 | 529,000 | 208,000 | 92,000 |
| One record a call | 480,000 | 455 | 111,000 | 446 |
| Doubling from one, which was chosen | 570,000 | 552,000 | 215,000 | 92,000 |
| The same, with `Done` for each record | 611,000 | 505,000 | 183,000 | 87,000 |

One record a call was measured by leaving the doubling out. It would make a worker that writes in batches 200 to 1,200 times slower until its author found a setting.

These were only weighed:

- **Count a late page if `Apply` never looked at its context.** One that watches another context would then skip records.
- **Take a save under a lapsed lease, if nobody has claimed the shard.** It cures only a worker with no standby.
- **Watch how far the worker has iterated.** One that collects a batch has then finished nothing.

## What was chosen

Pages double from one record in each lease, which needs no clock and gives every run some progress. `Done` makes progress exact.

In TypeScript, a thread renews the lease while the event loop is held, as a goroutine does in Go. An earlier report rejected that, since a process that hangs would keep its shard. The thread therefore gives up after ten minutes, which covers 10,000 records at 60 ms. It only repeats the last save, and the event loop still hears of a fence for itself. Where no thread can make the request, a call gets one record.

A call that held the loop for over a second sends the size back to one. No lease depends on that. It keeps a steadily slow worker quick to save and to stop.

`weir tail` still sizes what it puts in a pipe by its reader's speed, since what is in a pipe cannot be taken back at a stop.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

On Linux, `weir tail` saves no cursor past records that are still in its pipe, or in the socket that some programs give in its place. So those come again after a stop. It cannot see what the next program has read but not yet handled.

The worker saves its cursor every second, which renews its *lease* on the shard. Saves get about a tenth of the disks, so large ones on slow disks can wait for a second. Further workers stand by. Five seconds after the last save one of them takes over, and the old worker's saves fail with `fenced`. A worker that is cut off cannot hear that, so `Apply`'s context also ends after five seconds with no answer. When you stop the worker, it ends a second later. Look at that context between records, and at no other: a page counts only if `Apply` returns with no error before it has ended.

The first page of a lease has one record, and pages then double for as long as there is a backlog. A worker that writes in batches finishes each page at once. One that goes record by record calls `Done` after each, and the cursor follows it through the page.
