# A worker that was cut off went on beside its successor

Found by a black-box test by a model that had not written the code. Release 0.5.0 has it too, in both clients.

## How it showed

`weir tail --consumer` with a backlog and a slow reader lost its way to the cluster. A standby took over after five seconds, and the first worker still printed the rest of its page, which can take minutes. A gateway's records were then handled twice, at once and out of order.

## Cause

`Apply`'s context ended only when a save was refused, and a worker that is cut off hears no refusal. The lease's age was looked at only between pages.

## Fix

In both clients, that context now also ends once no save has been answered for five seconds. [Whatever `Apply` then returns](worker-that-stops-when-told-skips-records-after-an-outage.md), the worker waits to hear from the cluster, saves its cursor if the shard is still its own, and claims anew. `weir tail` stops after the portion that it has printed.

The time counts from the last answer, and not from when that save began. With syncs of two seconds a save takes up to four, so the stricter rule would keep aborting a worker that has its lease. A successor can therefore overlap by about one save's delay. In TypeScript, time in which the event loop is held does not count.

## Cost

An outage of over five seconds now aborts an `Apply` that is under way, and that page comes again.

## Tests

`TestAWorkerThatHearsNothingIsToldToStopAndLaterGoesOn`, for both clients, fails without the fix. The script of this name shows it on the command, and with `--typescript` on that client.
