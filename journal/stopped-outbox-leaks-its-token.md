# A stopped outbox leaks its token (open)

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** While an outbox was down, another local user listened on its port. A caller sent the token there, and it then worked at the real outbox.

**Cause:** A bearer token proves the caller, and nothing proves the listener. Any user may bind a free port on loopback.

**Fix:** None. `--listen unix:PATH` is not exposed.

**Also considered:** No cure keeps today's callers working, and we tried none in code. A socket by default, TLS or a challenge changes every caller. A new token at each start breaks those that read it once. Checking the user at the other end of a loopback connection shuts out callers that were handed the token, and the impostor could still answer 202 for transfers that nobody has stored.

**Test:** `test/known/bugs/stopped-outbox-leaks-its-token.py` shows it.

**Cost:** Nothing.
