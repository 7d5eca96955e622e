# One command made an entry that no link could carry

Found by a black-box test by a model that had not written the code.

## How it showed

With one follower of three down, a `revoke_gateway` whose name was 1.5 million `<` stopped all commits, even after restarts.

## Cause

Nothing bounded the names to which commands refer. JSON writes `<` as six bytes, so the entry took 9 MB. A link closes on a message over 8 MiB, and Raft sent it again on each new one.

## Fix

A command may take 64 KiB once encoded, unless it is a list of new gateways, which has its own bound. The validator that takes it checks that, and so does the leader, for those that an earlier release forwards. That bounds an answer that quotes the name too.

## Test

`TestAnOversizedCommandIsNeitherForwardedNorProposed`, which failed without the fix.

## What else was weighed

A rule in `Validate` would make a stored log with such a name fail to replay.

## Cost

Such a command gets 413 in place of 409. An oversized entry that an earlier release has already appended is not mended.
