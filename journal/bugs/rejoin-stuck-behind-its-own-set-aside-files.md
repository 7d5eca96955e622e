# A rejoin was stuck behind its own set-aside files

**Found** by a black-box test by a model that had not written the code.

**How it showed.** After one bad header, a validator whose disk was over half full copied the log until the disk was full, and never rejoined.

**Cause.** Set-aside files were deleted only once the validator had caught up, which it could not do beside them.

**Fix.** They also go when it is short of space and the other voters are a current majority. Without such a majority they may be the only copy, and stay.

**Cost.** None.

**Test.** `TestARejoinNeedsNoRoomForTwoLogs` fails without it. The first script passes.
