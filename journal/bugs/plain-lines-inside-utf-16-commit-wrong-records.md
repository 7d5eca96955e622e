# Plain lines inside a UTF-16 file committed wrong records

It was left over from [an earlier fix](joined-files-still-commit-wrong-records.md), whose bug a black-box test found, by a model that had not written the code.

## How it showed

Two lines with bare line feeds lay between two parts in UTF-16. They became wrong characters at the start of the next record, and `weir write` exited with 0.

## Cause

Such a line feed decodes to a Gurmukhi or Gujarati letter, which was taken for a sign only at the file's end.

## Fix

It is a sign anywhere, if the four bytes before it could be plain text too. In real text those would be two characters of another script, with no space behind them.

## Test

`TestInputsAsPeopleSaveThem`, and the script of this name.

## What else was weighed or tried

No rule can find every case, since the joined file is valid UTF-16. Plain text of under five bytes still passes. So does any in big-endian UTF-16, where a line's end decodes to common Chinese characters.

## Cost

A sound file with such a run of characters must be saved as UTF-8.
