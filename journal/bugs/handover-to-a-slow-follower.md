# A healthy leader handed over to a follower with a slow link

**Found** by a black-box test by a model that had not written the code. No release had the bug.

**How it showed.** In a rush, both followers' links slowed to 2 Mbit/s, and the leader's stayed fast. The leader handed over. Its successor had to send two copies over its slow link, so the rate fell from 216 writes a second to 101, and stayed there. One slow disk in a bare majority of five caused a handover too.

**Cause.** An attempt to [move the lead off a slow link](slow-leader-keeps-the-lead.md) blamed the leader for any delay that the median disk and the distance did not explain.

**Fix.** That attempt is undone. It could have handed the lead back when the rate fell further, but that adds a second guess, and two elections in a rush.

**Cost.** A leader whose own link slows by degrees keeps the lead again, until `weir leader move`.

**Test.** `TestAHealthyLeaderStaysWhenItsFollowersLinksSlow` fails with that attempt in place.
