# A validator with no free inode forgot a trim

It was found by a black-box test by a model that had not written the code.

## How it showed

It deleted its files for a trim and crashed. It then answered `repairing` for those records.

## Cause

The note of the trim is an empty file, which could be made only after the deletions.

## Fix

With no room for the note, the file that names the first segment is renamed into it. A log opens without that file.

## Test

`TestATrimIsNotedWithNoRoomForAnEmptyFile` and `test/known/fixed/full-disk-forgets-a-trim.py`.

## Cost

None.
