# A cut-off TypeScript worker that held its event loop went on beside its successor

Found by a black-box test by a model that had not written the code.

## How it showed

Its store blocked for 0.9 s a record. It began a record 13 s after its successor's first.

## Cause

The five seconds of silence were counted as twenty ticks of a timer, and each tick came late.

## Fix

Silence is the time since the last answer, whether the event loop heard that or the thread that renews the lease meanwhile. The thread shares the time of its last one.

## What else was weighed or tried

The event loop's own time would stop every call that blocks for five seconds, though its lease is kept.

## Cost

None.

## Where else it was looked for

Go's timer needs no turn from the worker.

## Test

"a worker that holds the event loop is told to stop after five seconds with no answer, and only then"
