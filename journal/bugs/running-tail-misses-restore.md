# A running tail went through a restore with no error

Found by a black-box test by a model that had not written the code.

## How it showed

Two tails shared a client. The first to reconnect after a restore accepted the new epoch. The other resumed at its old position, kept ten undone records and skipped ten new ones.

## Cause

A tail checked each connection against the client's accepted epoch, which any task may raise.

## Fix

A tail fixes its epoch when it is called. A reader can also name it, with `TailIn` or `Query.Epoch` in Go and `epoch` in TypeScript, which covers the time between two calls. Records and pages carry the epoch in which they were read, so nobody need ask the client for it.

## Test

The conformance cases "a running tail keeps its epoch" and "a reader that names its epoch keeps it", for both clients.

## What else was weighed or tried

Ignoring `AcceptEpoch` for readers that name no epoch would make sharing safe by default, but a lone reader of pages that follows the earlier manual could then never get past a recovery. So several readers of pages on one client must name their epochs.

## Cost

None in speed.
