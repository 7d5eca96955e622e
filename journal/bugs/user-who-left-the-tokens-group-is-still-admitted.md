# A user who had left the token's group was still admitted

Found by a black-box test by a model that had not written the code. It came with `6d9e54b3`, so no release has it.

## How it showed

A member of the group that may read an outbox's token file put a transfer, and was then taken out of the group. It still got 200 on a new connection.

## Cause

The outbox remembered each user who had passed until it restarted, since a check may take a look at every process.

## Fix

It remembers that for three seconds. A connection that has passed stays trusted while it is open, and so does a user who still runs a process that holds the group.

## Tests

`TestAUserWhoKeepsCallingIsCheckedAgain` covers the rule. The script of this name shows the bug on real processes.
