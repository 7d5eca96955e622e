# A backup does not mend the loss of files whose range is unknown

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir backup --repair` exits with 1 for good if a backup has lost two files in a row, or if one that 0.3.0 ran last has lost its newest file. 0.3.0 mended both. **This is open.** Nothing is lost, but the operator must start a new folder.

## Cause

Since 6bc9b6b a mend writes a file only with the range that it had, and here nothing says what that was. An old label does not name the newest file, so any number of files may have followed the last that is left.

## What was tried

No mend was written. Any guess at the borders gives an old name to another range, and the next upload then spoils the archive (`mend-spoils-the-archive`), which is worse. So 6bc9b6b stays. The refusal no longer blames an intact file, and the manual names both limits.

Left to try: take the borders from the copy in the bucket, or let the operator say that the folder has never been uploaded.

## Test

`test/known/bugs/backup-no-longer-mends-its-end.py` shows the bug.
