# The shipped proxies vouched for a silent one in front of them

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy that hid a resend stood in front of the shipped nginx or HAProxy, and the outbox cancelled a transfer that had committed.

**Cause:** `Weir-Proxy` was taken to speak for the whole path.

**Fix:** The shipped proxies send their client's port in `Weir-From`, which the validator repeats. So the client sees anything that stands between it and them.

**Test:** `TestARefusedTransferIsCancelledAtOnceUnlessAProxySaysNothingOfResends` has a silent proxy in front of each.

**Cost:** A gateway behind an address translator that changes ports, or behind two proxies, counts as behind a silent proxy.

## Its test today

Only a void in the log now cancels a transfer. So no refusal settles anything, whatever the transport or proxy. `TestARefusedTransferThatHasCommittedIsNotCancelled` hides a commit behind a refusal, and `TestAProxysRefusalNeitherCancelsNorDoublesAWrite` also repeats `weir write`.
