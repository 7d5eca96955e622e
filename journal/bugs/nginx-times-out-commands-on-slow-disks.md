# On slow disks, commands timed out behind nginx

Found by a black-box test by a model that had not written the code, in [the fix for the proxies' handshakes](proxies-with-tls-stall-as-a-rush-begins.md).

## How it showed

With syncs of 2 s, half of the commands through the shipped file exited with 4.

## Cause

That fix sent a command again after 4 s of silence. The second copy waited for a commit of its own, and the client's 10 s ran out.

## Fix

Commands wait for their validator again. A limit of 6 s was tried first, but their answers can take 8 s.

## Test

`TestASlowCommandIsSentOnce`, which fails without the fix.

## Cost

A command that goes to a paused validator ends as unknown, unless that worker has learnt of the pause from another request.
