# A restart of all validators made the status forget waiting transfers

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox died with five transfers waiting. After a clean restart of every validator, the status named nobody.

## Cause

Reports lived only in memory, and were copied only from running peers.

## Fix

Each validator saves them in the file `reports`, as it stops and at 64 KiB a second meanwhile. It takes them back once it has copied the others' tables, and a later report wins. `Unknown` still counts from the restart, since a crash loses what came after the last save.

## Test

`TestSavedReportsReturnWithTheirAgesUnlessLaterOnesAreKnown`, which holds a sample of the file, and `TestACutOffOutboxIsListedOrSaidToBeBeyondTheValidatorsMemory`, which used to demand that the report be forgotten. The script is `test/known/fixed/status-forgets-waiting-transfers-in-a-restart.py`.

## Cost

One small file, and two syncs every 5 s at most, off the loop. A cluster with no outboxes writes nothing.
