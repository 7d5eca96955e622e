# The shipped proxies vouched for a silent one behind them (mended in part)

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy that hid a resend stood between nginx or HAProxy and the validators, as a sidecar does. The outbox cancelled a transfer that had committed.

**Cause:** [`Weir-From`](shipped-proxy-vouches-for-a-silent-one.md) showed only what stood in front of the shipped proxy.

**Fix:** The shipped proxies send `Connection: weir-hop`. HTTP has each proxy drop that header, so a validator that gets `Weir-From` without it answers with its own peer's port, and the client doubts the refusal.

**What stays open:** A proxy that passes that header on, as the first case's does. It differs from none only in the port from which it connects, and nginx has no variable for the port of its own connection to compare that with.

**Test:** `TestAShippedProxyVouchesForNoOtherOnEitherSide` failed without it. `test/known/bugs/silent-proxy-behind-a-shipped-one.py` shows what stays, and passes with `--conforming`.

**Cost:** One more header from the proxy, which a validator reads for each batch.
