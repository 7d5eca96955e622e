# A delayed claim ended a standby as trimmed

It was found by a black-box test by a model that had not written the code.

## How it showed

A standby's claim was held up while the holder moved their shared cursor and a trim followed. The standby exited, and left the shard with no worker.

## Cause

The refusal was about a cursor that was no longer the stored one.

## Fix

Both clients read the cursor again, and end only if the same position is refused twice in a row.

## Test

`TestAStandbyWithAStaleCursorIsNotCalledTrimmed`. The script is `test/known/fixed/late-claim-ends-a-standby-as-trimmed.py`.

## What was tried

Nothing else.

## Cost

A worker that is really trimmed ends half a second later.
