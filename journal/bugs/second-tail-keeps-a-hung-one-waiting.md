# A second tail kept a hung one waiting

Found by a black-box test by a model that had not written the code.

## How it showed

One Go client followed the log's end over gRPC, and also replayed the log. With its validator's disk hung, the replay got no record and no error.

## Cause

[The first fix](grpc-tail-hangs-on-one-follower.md) counted bytes for each connection, but all tails shared one.

## Fix

Each tail has a connection of its own, as over HTTP.

## Test

`TestOtherAnswersAreNoProgressForATail`. The script is `test/known/fixed/second-tail-keeps-a-hung-one-waiting.py`.

## What else was weighed or tried

Subtracting the other calls' whole messages would take several slow tails on a thin line for stalled.

## Cost

A connection for each tail that runs at once.
