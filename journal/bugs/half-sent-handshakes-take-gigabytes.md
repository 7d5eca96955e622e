# Half-sent TLS handshakes took gigabytes

Found by a black-box test by a model that had not written the code.

## How it showed

Some 8,000 connections, each with most of a certificate message of 256 KiB, took a validator past 3 GiB in 4 s.

## Cause

crypto/tls gathers a whole handshake message before it looks at it, and nothing counted those bytes.

## Fix

On every client port, `limits.ListenTLS` ends a connection that sends over 24 KiB with no plain text. An edge allows far more connections than a validator, so past 16,384 handshakes a new one also ends the oldest. The peer port already allowed only 256.

## Test

`TestHalfSentHandshakesTakeLittleMemory` floods each port of a validator and an edge. Its 2,000 connections took 623 to 907 MiB before, and 28 to 137 MiB after. `TestANewHandshakeEndsTheOldestAndNoConnectionThatHasSpoken` covers the count. The script is `test/known/fixed/half-sent-handshakes-take-gigabytes.py`.

## Cost

A lock twice for each TLS connection, and reads of at most 24 KiB from its socket. The effect on speed was not measured.
