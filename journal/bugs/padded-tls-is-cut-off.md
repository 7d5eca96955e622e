# A TLS client that padded its records to 16 KiB was cut off

## How it showed

With `openssl s_client -record_padding 16384`, the first write got no answer, and the connection closed.

## Cause

[The bound on what TLS holds](half-sent-handshakes-take-gigabytes.md) allowed 24 KiB for the handshake and the first record together. TLS 1.3 pads the handshake's last message too, so those two came to over 32 KiB.

## Fix

The count begins again when the handshake has succeeded.

We first raised the bound to 40 KiB. Then 2,000 connections that stopped just short of it took 237 MiB, where the manual allows 234, and they take 207 at 24 KiB. So an update of keys that is padded to over 8 KiB, and is followed by a full record, is still too much. [The API's limits](../../docs/api.md#limits) say so.

## Test

`TestAPaddedHandshakeLeavesRoomForAFullRecord`, which failed without the fix, and `test/known/fixed/padded-tls-is-cut-off.py`.
