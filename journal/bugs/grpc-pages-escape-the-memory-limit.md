# gRPC pages took gigabytes while they were built

Found by a black-box test by a model that had not written the code.

## How it showed

500 readers each asked for one full page. Memory rose to 1.8 GB, and most lost their connections.

## Cause

A page leaves as one message, and nothing was charged until it was whole. Readers take turns, so all pages grew together.

## Fix

Each piece that waits for the rest of its page is charged. A page ends short once the buffered bytes and the transport together hold a quarter of the limit.

## Test

`TestPagesAreShortWhileMemoryIs`, which failed without the fix.

## What else was weighed

Letting pages use the whole limit would starve large writes, and overdraw the transport when they all finished.

## Cost

Among many readers, pages are as short as 120 KiB, so a replay takes more calls.
