# One hung follower made a worker behind a proxy repeat five seconds

Found by a black-box test by a model that had not written the code.

## How it showed

With no crash and no rival, a worker behind the shipped nginx printed 87 of 839 records twice.

## Cause

A worker had one save under way at a time. The proxy held it at the hung follower for 6 s, and the lease is 5 s. Records kept coming meanwhile, and the next claim went back to the saved cursor.

## Fix

In both clients, a save that has no answer after a second is sent again, and then every 0.4 s, eight times in all. The first answer ends the rest. Copies may overtake each other, which [is now harmless](woken-follower-moves-a-cursor-back.md). With one of three validators hung and a proxy that picks at random, all eight miss once in 6,561 times.

## What else was weighed or tried

A shorter timeout, in the client or in the proxies, would give no lease at all on slow disks, and would not help behind other proxies. A worker could keep its own place when it claims again, but cannot tell that from an operator's move to the same position.

## Cost

Where a save takes over a second, up to seven more requests for each, and their connections.

## Where else it was looked for

The last save of a worker that leaves is sent in the same way. A claim that hangs delays only the start. If the woken follower then passes it on, it fences its own worker, which repeats at most a second.

## Test

`TestAWorkerKeepsItsLeaseThoughMostSavesHang`, and "a worker sends a save again while it has no answer".
