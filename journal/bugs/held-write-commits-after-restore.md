# A held write that names no epoch commits beside its renewed ID

It was found by a black-box test by a model that had not written the code. **It is open,** for gateways that use plain HTTP and name no epoch.

## How it shows

A proxy holds a write. Its retry gets `too_old`, and the gateway sends it under a new ID. A restore then undoes the limit behind that answer, and the held write commits too.

## Cause

`too_old` holds for one epoch, and this write does not say which it is meant for.

## Why no validator can fix it

The restored log knows nothing of the answer. To it the held request is byte for byte the resend of a write that the restore undid, or of one that waited out the outage. The manual promises that those commit, with or without an epoch.

Refusing every UUIDv7 from before the restore unless it names the epoch would end the bug. It would also shut out each such gateway's backlog, just after a disaster, until its code was changed. The clients, the outbox and `weir write` all name their epoch, and the manual's rule for a new ID now asks for that.

## What was tried

A validator was built that refuses every write with no epoch once the log has left epoch 1. The held write then got `wrong_epoch`, and the transfer was in the log once. But so did the gateway's resend of its lost write, at every attempt, and the script stopped there: "the lost write did not commit again". It passed only with a gateway that had been changed to name the epoch, which never had the bug.

So the change trades a double, which needs a proxy that was not restarted as the restore's steps ask, for the loss of every such gateway's undone writes at every restore. It was undone. Refusing only IDs from before the restore is no better, since both IDs are.

## Test

`test/known/bugs/held-write-commits-after-restore.py` shows the bug.

## Its test today

A write that names no epoch now means the first, which has ended it. `TestAfterARestoreWhatNamesNoEpochMeansTheFirst` demands `wrong_epoch` for the held write.
