# A restore blamed the saved IDs for a lost file of records

**Found by:** CI, where `TestABackupThatLacksItsFirstFilesSaysSo` failed once.

**How it showed:** A pruned backup had lost its first file. The restore rightly refused it, but said only that IDs were missing from position 600 on.

**Cause:** The cluster had trimmed all of that file, so its loss was excused. But the backup had saved IDs only through position 599, and needed the file for the last one. In other runs the prune goes a file further, and the test then removes records that were never trimmed. By the code, a backup saves IDs as far as the validator has deleted its own files (`SealedThrough`), and where those files end depends on how the writes fell into batches. The prune was right to keep the file.

**Fix:** When IDs are missing and the first files are lost too, the refusal names both.

**Test:** That test now also removes the saved IDs, and then failed at once without the fix.

**Cost:** None.

## Its test today

It is now called `TestAnOldBackupThatLacksItsFirstFilesSaysSo`, and still removes the saved IDs.
