# A fork in which both sides held one term went unseen

**Found** by a black-box test by a model that had not written the code, within [the rollback that has no fix](rolled-back-voter-erases-writes.md).

**How it showed.** A voter's snapshot was taken while the cluster had no leader. The lost writes and the later ones were both made in term 2. When the holder returned, it served its records and the others theirs, at the same positions, and nothing said `FORKED`. That happened in 2 runs of 2.

**Cause.** Raft takes two entries of one index and term for the same. Each side had held one election from the snapshot's term.

**Fix.** A sole voter already skipped a random number of terms at a start. Now so does a voter that starts with no leader in reach, if it and the absent voters make a majority (`mayFork` in `node/fork.go`). Two such starts meet in one term about once in a million times.

**What is left.** A follower of 0.3.0 does not say whether it has a leader, and a leap would unseat one. So no voter leaps beside that release, and there such a fork can still go unseen.

**Cost.** Terms are large numbers after a bare majority has restarted. A voter that starts in the midst of such an election may cause one more. In the simulation a bare majority commits 0.1 to 0.2 s later after a power cut, and 0.3 s later if its syncs take 100 ms.

**Test.** `TestAValidatorThatHasMetAForkServesNoRecords` used to restart the voters until their terms differed. It now has each side hold one election, and fails without the leap. The first script shows the fork in 2 runs of 2. `TestAVoterThatStartsOutOfTheLeadersReachDeposesNobody` and `TestABareMajorityCommitsSoonAfterAPowerCut` bound the cost.
