# After one failed unlink, a trim's files stayed

**Found** by a black-box test by a model that had not written the code.

**How it showed.** One removal failed with `EIO`, and the validator kept 13 files until its next start.

**Cause.** A trim forgot its segments first, and stopped at the first failure.

**Fix.** The log remembers the files that it has yet to remove, and each inspection tries again.

**Cost.** None.

**Test.** `TestTheFilesOfAFailedTrimGoLater` fails without it. The first script passes.
