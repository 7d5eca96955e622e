# An old leader that woke from a freeze shut the recovered validator down

It was found by a black-box test by a model that had not written the code. It came with 71cd9db.

## How it showed

The old leader's host was frozen during a recovery, and woke alone. The recovered validator yielded for good, and advised emptying the only folder with the latest writes.

## Cause

One pulse that said that a lower epoch takes writes was enough. A leader that wakes says so until it next checks its quorum.

## Fix

A validator yields at once only if a majority of its listed validators say so. The word of fewer must last for ten seconds.

The old leader itself runs for ten seconds more. One rerun then still failed, as if an empty validator had copied its epoch. So it answers no fetch from when it has met a later epoch and takes no writes.

## Test

`TestALoneOldLeaderEndsNoRecovery`, which failed before the fix.

## What was tried

Having the sender count the pause would not do, since a suspended machine's clock may not show it.

## Cost

A stray restored validator that reaches only a minority of the live cluster exits ten seconds later. It takes no writes meanwhile.

## Its test today

That test was deleted for 0.5.0, and is back. The old leader no longer exits, since no validator gives way to another epoch. The part about an empty validator is left out, as [that bug has returned](empty-validator-joins-the-old-epoch.md).
