# After a restore, a stream of commands held up a promotion, and all writes with it

**Found** by a black-box test by a model that had not written the code. No release had the bug.

**How it showed.** Three of five validators had rejoined, with syncs of 50 ms, and eight scripts were adding gateways. When the fourth started, no write was acknowledged for as long as the scripts went on.

**Cause.** Such a promotion [pauses writes](restored-cluster-acks-on-a-minority.md) until a majority of all validators hold the whole log. Commands were not paused, so the log kept growing.

**Fix.** Commands wait too, for up to 3 s. They do not wait longer, since a trim or a removal may be all that can free a promotion that is stuck.

**Cost.** A command that meets such a promotion takes two commits longer. If the validators take over 3 s to store what is before the promotion, commands can still hold it up.

**Test.** `TestCommandsWaitForAPromotionButNotForEver` fails without the fix. The first script had a gap of over 9 s in 8 runs of 8 before, and none over 0.3 s in 8 after.
