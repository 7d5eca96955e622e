# After one start, a forced recovery undid a trim that the folder knew of

It was found by a black-box test by a model that had not written the code. It came with 4303e4b.

## How it showed

A folder had lost its newest files, and its checkpoint held a later trim. The recovery refused it. After one start it went ahead, and a trimmed ID committed again.

## Cause

After a start such a folder looks like a joiner's, and the check for trims had been lifted for those.

## Fix

It is lifted only with `--accept-too-old`.

## Test

`TestAStartDoesNotHideATrimFromARecovery`, which failed before the fix.

## What was tried

Refusing it always leaves no way to recover from a joiner that is the only survivor.

## Cost

A joiner whose log ends before the cluster's trim point needs that flag even if the log remembers its IDs.
