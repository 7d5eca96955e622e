# A mend of a backup spoiled its archive

It was found by a black-box test by a model that had not written the code.

## How it showed

The first sector of one file went bad. The next run mended the folder, and the upload then replaced good files in the bucket by others of the same names. A cut upload lost 40 records, and a whole one left an archive that could not be restored.

## Cause

A mend cut the log at the break and fetched all the rest, which gave old names to other ranges.

## Fix

A mend writes only the broken file, with the range that its neighbours' headers and footers give, and renames it into place. The label names the newest file, so that its loss is seen even if it was empty. If nothing says what a file held, as when two in a row are gone, the run refuses and asks for a new folder.

## Test

`TestNoFileOfAMendedBackupSpoilsItsArchive`, which failed before the fix.

## What was tried

Refusing every mend of a broken chain was weighed, and would have split the history at each bad sector. New numbers for the new files would have broken the chain.

## Cost

A backup that has lost two files in a row can no longer be mended.

## Why it needs no test

An object's name now holds the hash of its bytes, so a mend cannot give an old name to other records. An old backup is converted, and its files are not written again.
