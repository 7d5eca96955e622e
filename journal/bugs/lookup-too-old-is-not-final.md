# A lookup's `too_old` was not final

Found by a black-box test by a model that had not written the code.

## How it showed

A restarted follower answered a lookup with `too_old`. The transfer was sent under a new name, as the manual says, and the first name then committed too.

## Cause

Only a write's `too_old` waited for a committed limit. A lookup went by its validator's own tombstone, while the leader's index still knew the ID to be new.

## Fix

Before it says `too_old`, a validator asks the leader to bar the ID. The leader commits a limit at that ID, and answers once no attempt at it is under way. The validator then passes a barrier, and looks again. The log has had such limits at every level, so this needs no new one. A leader of an earlier release cannot be asked, and under one [the lookup waits](lookup-too-old-is-not-final-in-an-upgrade.md).

## Test

`TestABarredIDNeverCommitsThoughTheIndexKnowsItToBeNew` and `TestABarWaitsForAnAttemptThatIsUnderWay`.

## What else was weighed or tried

Comparing with the committed limit at the validator itself would spare the round trip. But a write that passed its check just before the limit rose commits after it, and only the leader knows of that write.

## Cost

Such a lookup takes two more round trips, and an entry unless the limit covers it already. A validator makes four at a time. The lookup also ends the chance that the ID, or a lower one of its gateway, would still have committed.
