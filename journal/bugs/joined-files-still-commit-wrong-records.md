# Joined files still committed wrong records

Found by a black-box test by a model that had not written the code.

## How it showed

Plain text between two parts in UTF-16, or a line behind a Ctrl-Z, committed with exit code 0.

## Cause

[The first fix](joined-files-commit-wrong-records.md) looked only at a last line with no line break.

## Fix

A Ctrl-Z, or CRLF that is misread as UTF-16, is refused in any line.

## Test

`TestInputsAsPeopleSaveThem`. The script is `test/known/fixed/joined-files-still-commit-wrong-records.py`.

## What else was weighed or tried

Plain text with bare LF between two parts in UTF-16 decodes to Gurmukhi or Gujarati among other letters, so it needed [a later fix](plain-lines-inside-utf-16-commit-wrong-records.md).

## Cost

A payload with a Ctrl-Z needs `--format jsonl` or `whole`.
