# A woken leader answered a revoked key

Found by a black-box test by a model that had not written the code.

## How it showed

A leader was paused, replaced and woken. In about one round in ten, it told a key that had been revoked meanwhile which IDs had committed, and where.

## Cause

It settled a repeat from its own index and keys, and nothing confirmed that it still led.

## Fix

A receipt of a duplicate, a conflict, a void or `too_old` waits until a majority has confirmed the leader after the write came, by a read index or by the commit of a later write. So does an `out_of_order` behind one, which would betray a conflict. The writes hold no credit meanwhile, and the new writes of an ordered request go on at once.

## What does not work

At first only a read index counted. The simulation showed that a commit could then be told before the duplicate ahead of it in an ordered request. `TestADuplicateIsToldNoLaterThanTheCommitOfTheWriteBehindIt` covers that.

## Test

`TestOnlyALeaderThatIsConfirmedAfterARepeatTellsOfItsRecord` fails without it. The script is `test/known/fixed/woken-leader-answers-a-revoked-key.py`.

## Cost

A retry of a committed write waits for up to three round trips to a majority, though for no disk. A leader that is cut off answers none.
