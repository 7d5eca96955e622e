# An idle outbox noticed a restore late

Found by a black-box test by a model that had not written the code.

## How it showed

With `--check-every 30s`, it took up to 44 s.

## Cause

The pause was drawn from 0.5 to 1.5 times that.

## Fix

It is drawn from 0.6 to 0.95 times, which leaves room for the question itself.

## Test

`TestAnIdleOutboxNoticesARestoreWithinCheckEvery`. The script is `test/known/fixed/outbox-notices-a-restore-late.py`.

## What else was weighed or tried

Stating 45 s would weaken the promise, and lengthen the wait for voids.

## Cost

Idle outboxes check in 29% more often.
