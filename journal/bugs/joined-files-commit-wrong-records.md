# Files that were joined on Windows committed wrong records

Found by a black-box test by a model that had not written the code.

## How it showed

Plain text behind UTF-16 became one record of wrong characters. A second byte-order mark, or the Ctrl-Z from `copy`, became a record or part of one. Each command exited with 0.

## Cause

The input was checked for a mark only at its start, and almost any even number of ASCII bytes is valid UTF-16.

## Fix

Each is an error that names its cause. Appended text shows by its line breaks.

## Test

`TestInputsAsPeopleSaveThem`. The script is `test/known/fixed/joined-files-commit-wrong-records.py`.

## What else was weighed or tried

Refusing every last line with no break would reject sound files. So one appended line with no break at all still passes, if its length is even.

## Cost

A payload with U+FEFF needs `--format jsonl` or `whole`.
