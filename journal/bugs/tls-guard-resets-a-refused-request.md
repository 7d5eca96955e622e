# The bound on TLS reset a refused request

Found by a test in CI.

## How it showed

A request that was too large sometimes got a reset over TLS, and not its 413. No release had this.

## Cause

Before it closes such a connection, the server discards the rest of the request. That read past the wrapper which tells [the new bound](half-sent-handshakes-take-gigabytes.md) of plain text, so it ended after 24 KiB.

## Fix

It reads through the wrapper.

## Test

`TestTheRestOfARefusedRequestIsTakenOverTLS`.

## Cost

None.
