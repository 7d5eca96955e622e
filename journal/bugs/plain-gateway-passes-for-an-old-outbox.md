# A plain gateway had a sound write refused for ever as `upgrade_needed`

Found by a black-box test by a model that had not written the code.

## How it showed

Two processes of one gateway reported with a source and no time, as the API file's example did. One random ID in 65,536 looks like an old outbox's, and every attempt at it, or at its void, was refused.

## Cause

A validator remembered only one source for each gateway as sending other IDs, so the two displaced each other.

## Fix

It remembers 256, and a void clears its source too, since old outboxes sent none. The example has `time_us`, and the refusal asks for it.

## Test

`TestAnOldOutboxHoldsLevel4BackAndIsThenRefused`. The script is `test/known/fixed/plain-gateway-passes-for-an-old-outbox.py`.

## What else was weighed or tried

Skipping the screen in new logs would let an old replica pay twice. The very first write of an undated source cannot be told from an old outbox's. It is still refused if its ID has the mark, until that source sends any other write, or the void.

## Cost

Up to 2 KiB for each gateway that reports without a time.
