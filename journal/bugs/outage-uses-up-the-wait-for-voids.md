# An outage used up the wait for voids, and a cancelled transfer was paid

Found by a black-box test by a model that had not written the code.

## How it showed

A restored cluster was down again for 41 s, just after one outbox had begun to let voids go first. It then paid at once, before the other had sent its void again.

## Cause

The wait went by the clock, and an outbox whose check had failed waited a whole period for the next.

## Fix

The outbox checks in eight times in each turn, and counts only the steps between two that succeed. A failed check is repeated after a quarter of `--check-every`.

## Test

`TestAnOutageDoesNotUseUpTheWaitForVoids`. The script is `test/known/fixed/outage-uses-up-the-wait-for-voids.py`.

## What else was weighed or tried

Beginning the wait again after each failure might never end under overload.

## Cost

After a restore every outbox checks in every 5 s for 40 or 80 s. In an outage it asks four times as often.
