# One bad sector made a salvage lose a whole file

It was found by a black-box test by a model that had not written the code.

## How it showed

With the first 4 KiB of a file zeroed, a salvage gave up all 100 of its records, of which 98 were intact.

## Cause

Both copies of the header lie in that sector, and its checksum seeds all the others.

## Fix

The salvage reads the seed from the file's last state frame, whose checksum of no data is the seed mixed with its offset.

## Test

`TestASalvageReadsAFileThatHasLostItsHeader`, which failed before the fix.

## What was tried

The seed follows from any frame, but a client could forge frames inside a payload. So the frame counts only if it ends the file, or its seed fits the footer.

## Cost

None.
