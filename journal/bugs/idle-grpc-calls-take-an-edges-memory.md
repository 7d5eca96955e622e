# Idle gRPC calls took an edge past its memory

Found by a black-box test by a model that had not written the code.

## How it showed

170 connections with 1,000 idle streams each took an edge past the 4 GiB of its manifest.

## Cause

The limit on calls was that on connections. An edge's 250,000 suits HTTP connections at rest, but a call takes about 25 KiB, and a gRPC connection more.

## Fix

An edge takes 16,384 gRPC connections and as many calls, as a validator does. `--max-grpc` changes that.

## Test

`TestIdleCallsTakeLittleMemory`, whose 64,000 calls took an edge 1,560 MiB before and 494 MiB after, and `TestConnectionsHaveALimitOfTheirOwn`. The script is `test/known/fixed/idle-grpc-calls-take-an-edges-memory.py`.

## What else was weighed or tried

Charging each call to the transport's budget would let idle calls spend it, and an overdraft closes the connection of whoever sends next.

## Cost

An edge with over 16,384 gRPC gateways needs the flag. Idle calls can still hold every place, as at a validator. Open streams and HTTP then go on.
