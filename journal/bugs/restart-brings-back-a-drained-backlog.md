# A restart brought back a backlog that had drained

Found by a black-box test by a model that had not written the code.

## How it showed

A validator that had been away returned with its saved report of 500 waiting writes, as the others restarted.

## Cause

[An earlier fix](status-forgets-waiting-transfers-in-a-restart.md) saved no empty report of a gateway without an outbox, so nothing outranked the old one.

## Fix

An empty report is saved too, if that gateway has had a backlog.

## Test

The script is `test/known/fixed/restart-brings-back-a-drained-backlog.py`.

## Cost

The file is larger after a rush, and so is saved less often.
