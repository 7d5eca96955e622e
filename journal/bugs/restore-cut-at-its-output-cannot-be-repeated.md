# A restore that died as it printed lost its token

It was found by a black-box test by a model that had not written the code.

## How it showed

With its output closed, a restore finished unseen, and a repeat was refused.

## Cause

It printed the only admin token after it had finished the folder.

## Fix

It prints the token once all is copied, and before it finishes.

## Test

The script, which showed the bug before the fix.

## Cost

`Token` is now the first line of the output.
