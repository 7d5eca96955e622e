# No trim freed the entries that followed the last record

Found by a black-box test by a model that had not written the code.

## How it showed

Workers restarted 16,000 times while no gateway wrote. With a retention of 256 KiB the log grew to 2.4 MiB, and on full disks `weir trim` deleted nothing.

## Cause

A trim had to raise the position, but the disk fills with entries.

## Fix

A retention, and a trim through the last position, go on over entries that hold no record once there are 1,000. With no such least number, each trim's own entry would call for another. Applying a trim has always gone by its index, so this needs no level.

**A part remains.** A backup reports only its last position, and an archive is read again by positions. Neither shows that it holds later entries, and a trim past a backup's end breaks it. So a log that waits for either still [keeps those entries](../../test/known/bugs/archived-log-keeps-commands-after-its-last-record.py) until a later record is trimmed. To end that, both must report an index.

## Test

`TestATrimTakesTheCommandsAfterTheLastRecord` and the script.
