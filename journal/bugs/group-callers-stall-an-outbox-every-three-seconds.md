# Callers that held the token's group stalled an outbox every three seconds

Found by a black-box test by a model that had not written the code. It came with [the expiry of admissions](user-who-left-the-tokens-group-is-still-admitted.md), so no release has it.

## How it showed

On a host with 1,000 processes, 200 callers opened a connection for each `PUT`. The outbox took 2,600 transfers in 25 s, against 21,000 with `--allow-user`, and the slowest took over 20 s.

## Cause

Once an admission had run out, every new connection looked through all processes by itself. Each then stored the time at which it had begun, which could be over three seconds ago.

## Fix

One of a user's connections makes the check while the others wait, and the admission counts from its end (`outbox/outboxhttp/user.go`).

## Test

`TestOneSlowCheckAdmitsAllOfAUsersConnections`. The script is `test/known/fixed/group-callers-stall-an-outbox-every-three-seconds.py`.

## Cost

That user's new connections wait for one check every three seconds.
