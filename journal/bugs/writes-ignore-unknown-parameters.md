# The write routes ignored unknown parameters

Found by a black-box test by a model that had not written the code.

## How it showed

After a restore, `POST /v1/write?Epoch=1` committed in the later epoch. A write with no `signature` got 400, where the manual says 401.

## Cause

Only the routes that read a parameter checked them, and the write routes just peeked at `epoch`. The parser turned a missing signature away before the ingress saw it.

## Fix

Every route under `/v1/` checks its parameters. The ingress judges a missing signature, as it does over gRPC.

## Test

`TestEveryRouteOfTheAPIRefusesAnUnknownOrRepeatedParameter` and `TestAWriteWithNoSignatureReachesTheIngress`. Both failed without the fix. A row that expected `malformed` for a missing signature was removed.

## What else was weighed

The probes, metrics, status page and profiler still ignore parameters, since monitors and browsers add their own.

## Cost

A program that sent a stray parameter, against the manual, now gets 400.
