# Retention can pass the end of a bucket's archive

**Found** by a black-box test by a model that had not written the code. Release 0.3.0 has it too. It is open.

**How it showed.** With a very short retention, the cluster trimmed 76 records that the local backup held and the bucket did not. The local folder was then lost, and those records with it.

**Cause.** Each `weir backup` tells the cluster how far the local folder reaches. The recipe uploads that only afterwards.

**What was weighed.** No order of the recipe's lines helps, since the command that copies also reports. Retention would have to follow the bucket: the recipe could send `report_backup` itself after each upload, under an ID of its own. No command of `weir` sends that, so it needs a new one or a program of the operator's. No code was tried, so that fix is left to try.

**Test.** `test/known/bugs/retention-passes-the-archive.py` is expected to fail.
