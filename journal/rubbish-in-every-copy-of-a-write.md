# Rubbish in every copy of the last write erased it

**Found** by a black-box test by a model that had not written the code.

**How it showed.** After a power cut, twelve bytes were wrong in both copies of the last acknowledged write. The three validators elected a leader and went on without it.

**Cause.** More than one bad bit passed for rubbish that a power cut might have left. That only put each validator in doubt, and votes in doubt count when all agree.

**Fix.** A flaw that is no [tear](zero-at-a-sectors-end-hides-a-bad-byte.md) is damage if any frame of the append is left. Both validators then give up their votes, and the cluster stops.

**What is left.** If every frame of the append is gone from every copy, the files are the same as healthy ones with rubbish past their ends. The cluster then goes on, once every voter agrees. To stop there too was weighed. It would stop a cluster that has lost nothing, to guard against one in which a majority have lost a whole write without a trace.

**Cost.** A file system that leaves rubbish inside an interrupted write can stop the cluster at a power cut, until a forced recovery. In a black-box test on ext4 with `data=writeback,nodelalloc`, one cut in 448 cost a validator its vote.

**Tests.** `TestRubbishInEveryCopyOfAWriteStopsTheCluster` and `TestGarbageInTheLastAppendIsSuspect` fail without the fix. The first script passes, and `test/known` now shows what is left.

An earlier test had three garbled tails beside two wiped folders heal unaided. That is unsafe, since the rubbish may be the third copy of a write. `TestGarbledTailsBesideTwoWipedFoldersElectNobody` shows that case, and `TestTornTailsBesideTwoWipedFoldersHealUnaided` demands the healing where it is safe.
