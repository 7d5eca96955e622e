# A replica kept its set-aside files for ever

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A replica mended its log, and never gave back the space of the files that it had set aside.

**Cause.** They were deleted only once the validator voted.

**Fix.** A replica deletes them once it has caught up.

**Cost.** None.

**Test.** `TestAReplicaDeletesWhatItHasSetAside` fails without it. The first script passes.
