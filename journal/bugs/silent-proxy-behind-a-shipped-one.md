# The shipped proxies vouched for a silent one behind them (mended in part)

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy that hid a resend stood between nginx or HAProxy and the validators, as a sidecar does. The outbox cancelled a transfer that had committed.

**Cause:** [`Weir-From`](shipped-proxy-vouches-for-a-silent-one.md) showed only what stood in front of the shipped proxy.

**Fix:** The shipped proxies send `Connection: weir-hop`. HTTP has each proxy drop that header, so a validator that gets `Weir-From` without it answers with its own peer's port, and the client doubts the refusal.

A proxy that passes that header on, as the first case's does, differs from none only in the port from which it connects. So HAProxy sends no such header, and compares the port that the validator names with that of its own connection. Only if they agree does the client get its own.

**What stays open:** Such a proxy behind nginx, which has no variable for the port of its own connection. We tried having nginx vouch for nothing. The case then passes, but every refusal through the shipped file is in doubt, so that no transfer which a rush has refused can be cancelled. That breaks a promise for all who use the file, to guard against a proxy that breaks HTTP, so we undid it. A lookup before each cancellation would not help: the case's validator has no leader, and a first copy may still be on its way.

**Test:** `TestAShippedProxyVouchesForNoOtherOnEitherSide` failed without either part. `test/known/bugs/silent-proxy-behind-a-shipped-one.py` shows what stays, and passes with `--conforming` or `--haproxy`.

**Cost:** One more header from nginx, which a validator reads for each batch, and two rules for each of HAProxy's answers. If ports are translated between HAProxy and the validators, its refusals are in doubt, as a silent proxy's are.

## Its test today

Only a void in the log now cancels a transfer. So no refusal settles anything, whatever the transport or proxy. `TestARefusedTransferThatHasCommittedIsNotCancelled` hides a commit behind a refusal, and `TestAProxysRefusalNeitherCancelsNorDoublesAWrite` also repeats `weir write`.
