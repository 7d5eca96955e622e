# The bucket recipe overwrote the archive once the local folder was lost

**Found** by a black-box test by a model that had not written the code. Release 0.3.0 has the same recipe.

**How it showed.** The local folder was lost, and the timer fired. `weir backup` began a new backup at that path, and `rclone copy` wrote its files over the archive's. Everything exited with 0. Of 320 records, 80 that the cluster had trimmed were gone for good, in four runs of four.

A third script had an old copy catch up, with its files ending at other places, which left an archive that needed `--salvage`. The recipe now refuses that upload too.

**Cause.** Files are numbered anew in each folder. The recipe took whatever was at its path for the folder that the archive came from. A folder that has gone back in time would likewise replace a whole file with a shorter one.

**What was weighed.** `weir backup` could refuse an empty folder at the path that the cluster follows, but that breaks scripts which back up afresh each time, and misses an old copy. A name in the bucket for each folder misses a snapshot. `rclone copy --update` trusts the clock, and a skipped upload would be followed by a prune.

**A first fix** counted the uploads in a file that travels with the folder, and refused when the archive's count was higher. A second tester got three folders past it: a new one while the archive had no count yet, a copy from before the archive was renamed, and one whose uploads had failed many times. The first two lost 50 and 75 records.

**A second fix** sent a random line before each upload. A third tester fetched the archive during an upload, and so had the line without the files. That folder cut 100 records from the archive.

**Fix.** The recipe appends a random line to that file and sends it, both before and after each upload. The recipe refuses an archive that is not empty, unless the folder has its last line. It only appends, so a full disk cannot empty the file.

**What is left.** If the upload during which a host fetched then fails before its second line, that folder still passes. No fourth fix was tried, and `test/known/bugs/failed-upload-lets-a-midway-fetch-through.py` is expected to fail. A copy of the old recipe has the bug until it is replaced, as the changelog says.

The same tester then showed the old copy too, which lost 35 records of 120. That form came with the fix that lets the recipe go on after a failed backup.

**Test.** `TestTheManualsRecipeKeepsAnEncryptedArchiveInABucket` now loses the folder, puts an old copy in its place, and then goes on from the archive. It failed with the old recipe. It has the later testers' cases too, and their scripts pass, as both of the first do.

**Cost.** Five more calls of rclone in each run, and 34 bytes. An archive from the old recipe needs one command, which the changelog has.
