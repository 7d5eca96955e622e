# `weir write` committed half of a pipe's first line

Found by a black-box test by a model that had not written the code.

## How it showed

A program was killed after printing `pay acct-17 12` of `pay acct-17 1250.00`. The fragment committed, with exit code 0.

## Cause

A pipe's first line needed no line break, so that `printf hello | weir write` would work.

## Fix

Every line of a pipe needs one. The error names `--format whole`.

## Test

`TestAPipeMayLackALineBreakOnlyWhereNothingCanBeCut`.

## What else was weighed or tried

Nothing in the pipe tells the two cases apart.

## Cost

`printf hello | weir write` needs `--format whole` or a line break.
