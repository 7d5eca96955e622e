# A nearly full follower leaves commits to a voter whose disk hangs

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Of three voters, one follower's disk hung and the other had 30 MiB free. A trim did not commit in 40 s, in 3 runs of 3, and a write ended `unknown` where `no_space` was right.

**Cause:** A follower keeps entries off a nearly full disk while the voters with room are a majority. Both it and the leader counted the room on the hung disk.

**Fix:** Neither counts a voter whose pulse shows a sync of over 20 s. So the follower stores the trim, and the leader refuses the writes that would use up its margin, just as if the hung voter were down.

**What failed:** The limit was 5 s at first. A black-box test showed that disks with syncs of 2 s report up to 8 s, so a third of the refusals wrongly said `no_space`. A comparison with the median would not do, since the follower that holds entries back reports a long delay too.

**Cost:** There is none while no disk is full. Writes still time out for the first 5 s. A longer stall beside a full disk now makes that follower catch up into its margin, as a restart of the stalled voter already did.

**Test:** `TestATrimCommitsOnANearlyFullFollowerBesideAHungOne`, which fails without either part, and `TestWhenCreditStops` for the limit.

**A second fix:** A third black-box test showed that a disk with syncs of 4 to 20 s still held commands up. A delay of over 5 s now counts too, if it is ten times the leader's. The leader's disk holds nothing back, so disks that are all slow are not blamed. Asking that the delay last for 8 s was tried first, and in the simulation refused 376 writes wrongly when all syncs went to 2 s. Below 5 s a command still waits for the slow disk, as a write does. The tests are `TestATrimCommitsOnANearlyFullFollowerBesideACrawlingOne`, which failed before the fix, `TestSyncsOfTwoSecondsBesideAFullDiskAreNoLackOfSpace` and `test/known/fixed/crawling-disk-holds-a-trim.py`.
