# An outbox refused a caller that read the token through its group

Found by a black-box test by a model that had not written the code.

## How it showed

A caller had the token file's group on its process, as systemd and containers give it, and not in /etc/group. Each of its requests got 401, where 0.5.0 answered 200.

## Cause

The fix of `stopped-outbox-leaks-its-token` took a user's groups only from the database of users.

## Fix

The groups of that user's processes count too (`outboxhttp/groups.go`). If the file's group may read it, and the outbox sees none of the user's processes because it is in a container or /proc hides them, it admits the user as 0.5.0 did. Any `--allow-user` ends that.

## Test

`TestATokenThatAnotherUserHasHeardIsOfNoUseToThem` has this case. No test has a caller in another container. The script is `test/known/fixed/token-is-refused-from-a-caller-that-its-group-lets-read-it.py`.

## What else was weighed or tried

Only root can find the process that holds another user's socket. Admitting all whenever the group may read the file would leave the recommended deployment with no check. A caller with its own copy of the token still needs `--allow-user`, since nothing tells it from one who overheard the token.

## Cost

A walk through /proc for the first connection of such a user, and for each request that is refused. An outbox in a container does not check callers outside it against a group.

## Since then

A caller whose processes are hidden [is refused](unseen-caller-counts-as-a-member-of-the-tokens-group.md).
