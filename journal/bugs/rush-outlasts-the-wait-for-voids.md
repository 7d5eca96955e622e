# In a rush after a restore, voids outlasted the wait for them, and a cancelled transfer was paid

Found by a black-box test by a model that had not written the code.

## How it showed

One outbox had 15,001 voids to send again, at about 215 a second. The other's wait ended first, and it paid a transfer that had been answered `cancelled`. Resent payments could lose to the voids of `too_old` names in the same way, and after a second restore they waited for those voids.

## Cause

The wait was a fixed time, while resends keep the gateway's pace. An outbox could not see how far another had got.

## Fix

An outbox says in its check-ins, which a rush does not hold up, whether it has payments or voids left to send again (`outbox/announce.go`). Validators pass that on, and answer each check-in with what the gateway's other outboxes say. A wait ends only once they have been through for half a turn. A payment that is sent again no longer yields after a second restore.

## Test

`TestATransferWaitsForAsLongAsAnotherOutboxSendsVoidsAgain` and `TestATooOldNamesVoidWaitsForAsLongAsAnotherOutboxSendsPaymentsAgain`. The script is `test/known/fixed/rush-outlasts-the-wait-for-voids.py`.

## What else was weighed or tried

Leaving a rush out of the wait stops a gateway's only outbox too. Markers in the log would keep the gateway's pace, and readers would see them. A restore loses the list of a gateway's outboxes, so the time in which they must speak up remains. Waiting without end for one that has fallen silent would stop a gateway that has lost a folder.

## Cost

A check-in every 5 s while an outbox resends. Its replicas' backlogs wait for as long, and 20 s more. Check-ins, the validators' gossip and the catalog have new optional fields.
