# Over HTTP/2, HAProxy hid a write that committed

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** curl sent a write over HTTP/2 through the shipped file, and its validator paused. The one answer was `refused`, and the write committed.

**Cause:** HAProxy ends what waits for a validator that it has marked down. Over HTTP/2 it does so with `REFUSED_STREAM`, which says that nothing was processed. So curl sent the write again, and that copy was refused.

**Fix:** The file offers only HTTP/1.1 in the handshake, and takes no HTTP/2 from a client that skips the offer. The finder's script then passed in both forms.

**Test:** `TestShippedProxiesSpeakNoHTTP2` failed without it. It runs without TLS, so it does not cover the offer.

**Cost:** A gateway that speaks only HTTP/2 cannot use the file. The shipped clients speak HTTP/1.1.
