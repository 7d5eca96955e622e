# Checks of workers and cursors

A model that had not written the code read [the tags](tags-in-cursors.md), [workers' epochs](workers-and-epochs.md) and [their pages](pages-of-workers.md), and tried to break them.

## What it found

Each is fixed, with a test that failed before.

| Find | Kind |
| --- | --- |
| [A Kafka group skipped what it had undone for a restore that was given up.](bugs/abandoned-restore-makes-a-kafka-group-skip.md) | Skip |
| The cursor of a range by `time` was taken for one that began earlier. | Skip |
| [`weir tail` repeated a whole portion after its reader had slowed down.](bugs/tail-repeats-what-a-slowed-reader-has-handled.md) | Repeat |
| TypeScript's thread repeated the last save, so `done` saved nothing while a call held the event loop. It now shares the position. | Repeat |
| A new epoch erased a move that a worker with its own cursor had yet to heed. | Wrong answer |

## Strictness

The script of an abandoned restore had its worker name the epoch in every case. That would have passed even if a host forgot the restore, and it never checked that a worker must name one. Now the worker does so only on other hosts, and only once it has been refused. It must also get every record after its shard is moved back.

The test of portions had lost its check of progress, and now makes it for every record. The other adapted tests are as strict as before.

The manual promises again that only the last second's records repeat, and says from when a record counts. Without `Done` that is the end of its page, as in Go before. A client cannot see further, and smaller pages for a slow call would give one record a call to a store that takes a second for any batch.

## What held

- Pages under three filters, each asked of a random validator of two releases, equalled a full read. Workers of release 0.6.0, in Go and TypeScript, ran through the upgrade.
- From an installed package, a slow TypeScript worker and a hung one kept their shards for 14 s while a validator was killed. After a kill, the slow one's successor repeated 21 records, or half a second's. The ten minutes were not waited out.

## What is left

- A worker that was paused across the raise to level 6 lost its lease, so its token was not adopted. It ended with `forbidden`, which names the command, and nothing was skipped. The state does not know whose a lapsed lease was.
- A `since` with no `until` is in no tag. A read with an earlier one goes on from the cursor, as after `from`.
