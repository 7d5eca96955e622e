# An absent newcomer counts as a failed voter in a log that 0.3.0 restored

**Found by:** A black-box test by a model that had not written the code. It is fixed for validators that are added after the upgrade, and open for the rest.

**How it showed:** With a fourth validator listed and absent, two of three voters refused every write with `catching_up`. The fourth had been added over 256 commands earlier, or was a replica that was to get a vote.

**Cause:** Such a log does not mark who was a member at the restore. So [an absent validator counted](restored-cluster-acks-on-a-minority.md) unless the stored answers of the last 256 commands showed that it was added later.

**Fix:** In a recovered log, `add_validator` is stored with `marks_newcomer`. If it lists a new name or changes a replica, it notes the epoch in the member, which then counts only once it votes. No old entry has that flag, so old logs replay to the same state. A later recovery voids the mark, since it changes the epoch.

**Cost:** There are two new stored fields, and no new level. Release 0.3.0 passes over both, so a validator that applied the command before its upgrade lacks the mark, and behaves as before. After an addition in mid-upgrade, the stall therefore depends on who leads, and a follower without the mark refuses reads of new records. Nothing that is applied depends on the mark.

**Why the rest stays:** Once 0.3.0 has forgotten the command, its state is the same for a newcomer as for a validator that has not rejoined, and the entry may have been trimmed. Counting neither brings back writes that are acknowledged on two of five, which is worse. So the stored answers are still read, for the additions that 0.3.0 remembers.

**Test:** `TestALogThatAnEarlierReleaseRestoredCommitsOnlyOnAMajority` and `TestAMarkedNewcomerNeverCountsBeforeItVotes` fail without the fix. `absent-newcomer-stops-a-restored-log` shows the rest, and is expected to fail.
