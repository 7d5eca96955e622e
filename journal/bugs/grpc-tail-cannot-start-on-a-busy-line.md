# A gRPC tail could not begin on a busy line

Found by a black-box test by a model that had not written the code, in [the fix that gave tails a connection](grpc-tail-delays-writes.md).

## How it showed

While a download kept a queue of 2 s or more full, a connected client's tail yielded nothing in 70 s, in 10 of 11 runs.

## Cause

The new connection had 3 s for its handshakes, each of whose round trips waited in the queue.

## Fix

It has 30 s, as [the spare](grpc-large-write-stalls-on-a-queued-line.md) does.

## Test

`TestAQuestionAndATailGetThroughAFullQueue`, which fails without it.

## Cost

If a host falls silent between a tail's first question and its dial, tails may avoid that validator for up to 30 s.
