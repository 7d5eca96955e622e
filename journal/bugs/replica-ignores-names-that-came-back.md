# A replica ignores voters whose names came back while it was down

**Found by:** A black-box test by a model that had not written the code. The stall is open, and the wrong status is fixed.

**How it showed:** The voters moved from v1-v3 to w1-w3, a replica stopped, and they moved back to v1-v3. The replica then did not catch up until its folder was emptied, in 4 runs of 4. The leader's status said that it ran an older release. Writes went on. Once, a new voter with an empty folder was stuck in the same way, perhaps after it had copied the state of a removed validator that still ran.

**Cause:** The replica's state lists v1-v3 as removed, so it ignores them, and no other member is left to tell it that they are back. A name's return [waits only for the voters](readded-name-blocks-majority.md). The pulse that it sends to a removed name states no level, which the status took for an old release.

**Fix of the status:** It now says that the member takes this validator for removed.

**Why the stall stays:** The replica cannot tell these voters from removed ones that still have their certificates, so believing them would let a leaked key back in. Waiting for replicas too would let one that is down block a voter's return, although any one voter that it knows can tell it later. We tried no code for it.

**Test:** `TestTheStatusSaysThatAMemberTakesThisOneForRemoved` fails without the fix. `replica-ignores-names-that-came-back` shows the stall, and is expected to fail.
