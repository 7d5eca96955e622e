# An outbox took a caller that it could not see for a member of the token's group

Found by a model that had not written the code, from reading it.

An outbox in a container of its own sees no caller's process. If the token's group could read the file, it then served any user who had heard the token.

It now refuses such a caller, and names the `--allow-user` that would admit it. `TestATokenThatAnotherUserHasHeardIsOfNoUseToThem` has the case, which failed before when the test ran under `unshare -pf --mount-proc`.
