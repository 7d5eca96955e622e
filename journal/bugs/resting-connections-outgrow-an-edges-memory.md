# Resting connections can outgrow an edge's memory (open)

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

## What was done

The promise of about 10 KiB is still broken. The manual gives both figures, and the manifest allows 50,000 connections, which is 2.9 GiB at the higher one. The default limit is unchanged, so an edge with no such flag can still be made to hold about 14 GiB, if it may open that many files. A bound on the heavy connections alone would have to cover large handshakes and half-sent requests too, and was not built.

## Test

`TestAnEdgesConnectionsFitInItsMemory` fails on the old manifest. `test/known/bugs/resting-connections-outgrow-an-edges-memory.py` shows the bug: it measured 56 KiB after a batch, and 17 KiB in its control, with what the collector had not yet freed.
