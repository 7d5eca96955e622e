# Over gRPC, a proxy's resend had a paid transfer cancelled

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A stock HAProxy carried gRPC, and the leader was killed with a write in flight. The outbox cancelled the transfer, which then committed. `weir write --ordered` exited with 3, and its rerun doubled the line.

**Cause:** HAProxy called the lost stream refused, so gRPC itself sent the call again, and only the second answer was seen. A proxy's own retries did the same. [Only the HTTP transport](held-first-copy-commits-after-a-cancellation.md) noticed that an answer had come through a proxy.

**Fix:** The calls that write have the header `weir-from`, with the port of the validator's peer. The gRPC transport compares that with its own, by the rule for HTTP. Watching for gRPC's own retries would have missed the proxy's.

**Test:** `TestAFailureThatCameThroughAProxyOfGRPCMayHideACommit` failed without it. The first case now gets `already_sent`, with or without the proxy's own retries, and the command exits with 4.

**Cost:** One header for each call or stream that writes. Through any proxy of gRPC, or with validators of 0.3.0, a transfer that has left and was refused cannot be cancelled, as over HTTP.

## Its test today

Only a void in the log now cancels a transfer. So no refusal settles anything, whatever the transport or proxy. `TestARefusedTransferThatHasCommittedIsNotCancelled` hides a commit behind a refusal, and `TestAProxysRefusalNeitherCancelsNorDoublesAWrite` also repeats `weir write`.
