# A silent connection to the gRPC port delayed an exit by 10 s

Found by a reading of what Weir [assumes of its libraries](../assumptions.md).

## How it showed

A validator that was told to stop took 10 s to exit if a connection to its gRPC port, such as a TCP health check's, had sent nothing.

## Cause

gRPC's `GracefulStop` and `Stop` both wait for every handshake, and a silent one ends only at its timeout.

## Fix

`Shutdown` closes each connection whose handshake is not over. No call has been read from such a connection, so no accepted write loses its answer.

## Test

`TestASilentConnectionDoesNotDelayShutdown`. Both of its cases took 10 s and failed without the fix.

## What else was weighed or tried

A shorter timeout for handshakes would turn away clients on slow links. A stats handler also tells when a handshake ends, but gRPC then calls it for every message.

## Cost

A client that connects in the instant of a shutdown finds its connection closed, and tries another validator.
