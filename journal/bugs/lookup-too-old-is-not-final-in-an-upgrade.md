# A lookup's `too_old` was not final under a leader of 0.5.0

Found by a black-box test by a model that had not written the code.

## How it showed

An upgraded follower said `too_old`, and the old leader then committed the write.

## Cause

[The earlier fix](lookup-too-old-is-not-final.md) let the answer stand where the leader could not be asked to bar the ID.

## Fix

The lookup then gets `lookups_busy`, which says why.

## Test

The script is `test/known/fixed/lookup-too-old-is-not-final-in-an-upgrade.py`.

## Cost

During an upgrade, upgraded validators answer no lookup of a forgotten ID until one of them leads. A write under that ID still gets its final answer.
