# A stopped outbox leaks its token (mended for the default token)

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** While an outbox was down, another local user listened on its port. A caller sent the token there, and it then worked at the real outbox.

**Cause:** A bearer token proves the caller, and nothing proves the listener. Any user may bind a free port on loopback.

**Fix:** The manual gives the folder's own token to the outbox's user alone. So on Linux the outbox asks the kernel who holds the other end of each loopback connection, and takes that token only from its own user and root. A socket that has been closed counts as nobody's. A black-box test then showed that one which was bound to the loopback device did too, so the question names that device.

**What stays open:** The outbox cannot apply that to a `--token-file`: a socket names its user but not that process's groups, and containers share a file through groups that no user database lists. Nor can a process that is down keep an impostor from answering 202. That takes a change to every caller, such as `--listen unix:PATH`. A new token at each start would break callers that read it once.

**Test:** `TestATokenThatAnotherUserHasHeardIsOfNoUseToThem` failed without it. `test/known/bugs/stopped-outbox-leaks-its-token.py` shows what stays, and passes with `--own-token`.

**Cost:** One question to the kernel for each connection. A caller of another user that was handed a copy of the folder's token needs `--token-file`.
