# A backlog that was cancelled elsewhere kept a rush's pace after the rush

Found by a black-box test by a model that had not written the code.

## How it showed

In a rush, 3,000 transfers waited at one outbox and were cancelled at another. The first went on at about 25 a second on an idle cluster, and a new transfer had not committed after 60 s.

## Cause

Only `committed` and `refused` answers carried a pace or lifted one.

## Fix

Validators put the pace on `conflict` and `too_old` too, and both clients take it from there, [as from a commit](cancellations-still-stall-a-replica-that-reconnects.md).

## Test

That fix's tests cover the clients. The script is `test/known/fixed/cancelled-backlog-keeps-a-rushs-pace-for-ever.py`.

## Cost

A validator of an earlier release names no pace on those answers. In a rush one of them therefore lifts the pace until the next commit or refusal, while the window still limits the writes in flight.
