# TypeScript workers got nothing on a thin line

Found by a black-box test by a model that had not written the code.

## How it showed

Eight workers shared 512 kbit/s. In 65 s the line carried 4.2 MB, and they applied no record.

## Cause

A page waits for its line of progress, but only a single long line counted as progress. So the tail gave each page up as idle, and asked for it again.

## Fix

Every 4 KiB of the stream counts, as in Go.

## Test

"a filtered tail waits for a page that keeps arriving". The script is `test/known/fixed/typescript-workers-get-nothing-on-a-thin-line.py`.

## Cost

None.
