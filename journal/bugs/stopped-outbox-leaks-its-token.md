# A stopped outbox leaked its token

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** While an outbox was down, another local user listened on its port. A caller sent the token there, and it then worked at the real outbox.

**Cause:** A bearer token proves the caller, and nothing proves the listener. Any user may bind a free port on loopback.

**Fix:** On Linux the outbox asks the kernel who holds the other end of each loopback connection. It takes the token only from its own user, root, the owner of the token's file, and the members of the file's group if that may read it. A socket that has been closed counts as nobody's. A black-box test then showed that one which was bound to the loopback device did too, so the question names that device.

A first fix covered only the folder's own token, since a socket names its user but not that process's groups. The groups now come from the system's database of users. Whoever that does not cover, such as a container's user or a local proxy, is named with `--allow-user`. The groups of the user's processes were added later; see `token-is-refused-from-a-caller-that-its-group-lets-read-it`.

**What stays open:** A process that is down cannot keep an impostor from hearing a transfer, or from answering 202. `test/known/bugs/impostor-answers-for-a-stopped-outbox.py` shows that. Only the caller can check the listener, as `--listen unix:PATH` in a private folder does for it, and a default of that kind would break every caller. Off Linux, and with `--allow-remote` on another address, the user is not checked.

**Test:** `TestATokenThatAnotherUserHasHeardIsOfNoUseToThem` failed without it. The script is `test/known/fixed/stopped-outbox-leaks-its-token.py`, also with `--own-token`.

**Cost:** One question to the kernel for each connection, and for another user a look at the database of users. A caller of another user that was handed a copy of the token gets 401 until it is named.
