# Full disks used up the wait for voids, and cancelled transfers were paid

Found by a black-box test by a model that had not written the code.

## How it showed

Just after a restore the disks were full for longer than both turns. Voids and waiting transfers then raced, and 3 of 8 cancelled transfers were paid.

## Cause

An outbox counted the time in which check-ins succeeded, and they do while nothing can commit.

## Fix

A check-in's answer says whether the validator refuses every write, and such time does not count.

## Test

The script is `test/known/fixed/full-disks-use-up-the-wait-for-voids.py`.

## Cost

One optional field in that answer. Disks that hang, and so refuse nothing outright, still use up the wait.
