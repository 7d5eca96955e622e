# A woken worker ended as trimmed

It was found by a black-box test by a model that had not written the code.

## How it showed

Workers were paused while their standbys went on and a trim followed. A few then exited with `trimmed`, although nothing was missed.

## Cause

The tail's error at the old cursor could come before the save that would have been fenced.

## Fix

In both clients, `trimmed` or `consumer_stopped` ends a worker only when two rounds in a row, each with a new claim, find it from the same position.

## Test

"a worker whose successor has let a trim pass it stands by" in `clients/typescript/test/consume.test.ts`, `TestAStandbyWithAStaleCursorIsNotCalledTrimmed`. The script is `test/known/fixed/woken-worker-exits-as-trimmed.py`.

## What was tried

Taking every such error of a tail for a lost lease was considered. A worker would then loop in silence if claims and reads disagreed.

## Cost

A worker that is really trimmed ends half a second later.
