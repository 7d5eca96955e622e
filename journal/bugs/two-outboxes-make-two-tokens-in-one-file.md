# Two outboxes made two tokens in one file

Found by a black-box test by a model that had not written the code.

## How it showed

About one time in ten, one of two replicas that started together refused every caller.

## Cause

Each renamed its token over the other's, and kept its own.

## Fix

The file is put in place by a hard link, which fails if there is one, and each outbox then reads it.

## Test

`TestOutboxesThatStartTogetherMakeOneToken`. The script is `test/known/fixed/two-outboxes-make-two-tokens-in-one-file.py`.

## What else was weighed or tried

Creating it exclusively would let the other outbox read it half written.

## Cost

On a file system without hard links, the race remains.
