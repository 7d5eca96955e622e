# A backup token could block its own removal

It was found by a black-box test by a model that had not written the code.

## How it showed

Its holder sent reports under each next ticket. A revocation and the token's removal each failed ten times in ten.

## Cause

A ticket was a counter, which the leader took from anybody. Reports could also fill every place for commands, and push a slow caller's ticket out of the state's memory.

## Fix

The low 24 bits of a serial are now an HMAC of the count, the token and the command, under a key that only the term's leader has. Reports get four of the sixteen places, at each validator and at the leader, which takes four a second.

## Test

`TestATicketFitsOnlyItsOwnTokenAndCommand`, `TestBackupReportsLeaveRoomForOtherCommands`. The script is `test/known/fixed/backup-token-blocks-its-own-removal.py`.

## What was tried

A fourth part in the ticket was considered, but older validators could not pass it on. A table of issued tickets could be flushed by asking for more.

## Cost

No format changes. The holder can still delay a command by two seconds.
