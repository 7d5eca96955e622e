# Old snapshots forked the log, if the newcomers had names that were once removed

It was found by a black-box test by a model that had not written the code.

## How it showed

Seven validators shrank to three, and grew again under the same names. After a power cut the three started on snapshots, and acknowledged a second write at one position.

## Cause

An election never waited for a configured peer that had been removed, though its name can return.

## Fix

A name that was removed, also by a restore, counts like [any other peer that is no member](peer-that-never-joined-stops-a-restart.md). One that still runs, and knows of no later members, holds nobody up.

At first, names that were removed below level 5 were still excused, since earlier runbooks left them in `peers`. Their return forked the log in the same way, so that exception is gone.

## Test

`TestFoldersFromBeforeTheReturnOfNamesWaitForThose`, `test/known/fixed/returned-names-are-not-waited-for.py` and `test/known/fixed/names-that-0.5.0-removed-are-not-waited-for.py`.

## Cost

Removed validators must be taken out of `peers`, even those that an earlier release removed. Two that stay there hold the election after a power cut, until they are taken out. Such a snapshot cannot be told from a cluster that shrank for good, so the only other sound rule was to forbid the return of names, which a StatefulSet needs.
