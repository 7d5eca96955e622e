# A held write that names no epoch commits beside its renewed ID

It was found by a black-box test by a model that had not written the code. **It is open,** for gateways that use plain HTTP and name no epoch.

## How it shows

A proxy holds a write. Its retry gets `too_old`, and the gateway sends it under a new ID. A restore then undoes the limit behind that answer, and the held write commits too.

## Cause

`too_old` holds for one epoch, and this write does not say which it is meant for.

## Why no validator can fix it

The restored log knows nothing of the answer. To it the held request is byte for byte the resend of a write that the restore undid, or of one that waited out the outage. The manual promises that those commit, with or without an epoch.

Refusing every UUIDv7 from before the restore unless it names the epoch would end the bug. It would also shut out each such gateway's backlog, just after a disaster, until its code was changed. The clients, the outbox and `weir write` all name their epoch, and the manual's rule for a new ID now asks for that.

## Test

`test/known/bugs/held-write-commits-after-restore.py` shows the bug.
