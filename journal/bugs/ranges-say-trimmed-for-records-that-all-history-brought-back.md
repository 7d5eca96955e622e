# After `weir restore --all-history` and a smaller trim, ranges over the records that came back fail with `trimmed` (open)

Found by a black-box test by a model that had not written the code.

Trim through 80, back up, and restore with `--all-history`. Trim through 10. Read a range that holds positions 21 to 70, and begins 12 s after the last trimmed record.

Expected: 50 records.

Came: exit code 6, "the log has been trimmed, and now starts at position 11", both by `--since` and by `--created-since`. A month that was brought back cannot be closed by the manual's command.

It showed 2 times in 2. In the control the old cluster had trimmed nothing, and both ranges work.

Cause: `planEpoch` in internal/operator/folder/restore.go moves the trim point back, but leaves the checkpoint's `TrimmedTimes`, which still summarizes positions 1 to 80. `cutDates` drops that only if it passes the log's end, and `trimmedTimesDue` never lowers it.

Fix: when the trim point moves back, replace `TrimmedTimes` by the manifest's `TimesBefore`, or drop it if the log starts at 1.

## Test

`test/known/bugs/ranges-say-trimmed-for-records-that-all-history-brought-back.py` shows it.
