# An old release on an empty folder neither joined nor exited

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** In a cluster at level 3, 0.2.0 was started in a member's place on an empty folder. It still ran after 25 s and logged nothing, and `weir validator list` said only "it is empty".

**Cause:** A checkpoint of a newer format counted as an ordinary failed fetch, so the validator asked the next peer for ever.

**Fix:** A validator now exits when a member gives it a checkpoint of a newer format. The list of validators says that a member runs an older release, which it knows from the level in that member's pulse.

**Tests:** `TestAnEmptyValidatorExitsAtACheckpointOfANewerRelease` and `TestTheListSaysThatAValidatorsReleaseIsTooOld` each failed without their half.

**What is left:** 0.2.0 cannot be changed, so the script still shows it running, and now checks the list as well. Its peers could make it exit only by a lie, such as that it had been removed, which would send the operator after the wrong cause.
