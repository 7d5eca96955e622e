# Resting connections can outgrow an edge's memory

Noticed by a model while it mended the bounds on handshakes.

## How it showed

The manual said that an HTTP connection at rest takes about 10 KiB of an edge, and the shipped manifest allowed 250,000 in 4 GiB. This is what each of a second 4,500 TLS connections added to an edge's peak memory, in one run.

| Its one request | KiB |
| --- | --- |
| A single write | 7 |
| `GET /v1/info` | 29 |
| A batch of 15 KB | 55 |

## Cause

Only a connection that sends single writes gives up its goroutine and buffers. TLS also keeps a buffer as large as the largest record.

## Fix

At first only the manual and the manifest were corrected, and an edge with no flag could still be made to hold about 14 GiB. Now the default limit is what fits in half of the memory at 64 KiB each. The memory is the least of the machine's, the cgroup's and `GOMEMLIMIT`.

A heavy connection is no smaller than it was. A bound on the heavy ones alone would admit more light ones, but would have to cover large handshakes and half-sent requests too, and was not built.

## Test

`test/known/fixed/resting-connections-outgrow-an-edges-memory.py` opens more than fit, and measures the edge. `TestAnEdgesConnectionsFitInItsMemory` checks the manifest.
