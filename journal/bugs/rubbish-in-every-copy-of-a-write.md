# Rubbish in every copy of the last write erased it

**Found** by a black-box test by a model that had not written the code.

**How it showed.** After a power cut, twelve bytes were wrong in both copies of the last acknowledged write. The three validators elected a leader and went on without it.

**Cause.** More than one bad bit passed for rubbish that a power cut might have left. That only put each validator in doubt, and votes in doubt count when all agree.

**Fix.** A flaw that is no [tear](zero-at-a-sectors-end-hides-a-bad-byte.md) is damage if any frame of the append is left. Both validators then give up their votes, and the cluster stops.

**With no frame left.** If every frame of the append is gone from every copy, the files are the same as healthy ones with rubbish past their ends. At first the cluster went on, once every voter agreed. That was a choice between two histories, and no proof that the loss must happen. The promise is that a cluster stops if a majority lose data, so votes in doubt now count only if no majority is in doubt (`consensus/doubt.go`). A sole voter still goes on, since its counter's file proves each write that it acknowledged.

**Cost.** A file system that leaves rubbish inside an interrupted write can stop the cluster at a power cut, until a forced recovery. In a black-box test on ext4 with `data=writeback,nodelalloc`, one cut in 448 cost a validator its vote. Rubbish past the ends of a majority's logs now stops it too, though nothing may be lost. Tails that are short or end in zeros heal as before.

**Tests.** `TestRubbishInEveryCopyOfAWriteStopsTheCluster` and `TestGarbageInTheLastAppendIsSuspect` fail without the fix. `TestGarbledTailsOnAMajorityStopTheCluster` fails without the rule on a majority in doubt. Both scripts pass.

`TestGarbledTailsEverywhereHealUnaided` demanded the very election that erases the write. `TestGarbledTailsHealUnaidedUnlessTheyCouldHideAWrite` demands the same healing for the most garbled tails that are safe among two to five voters, and `TestASoleVoterGoesOnAfterRubbishThatWasNeverAWrite` for one.

An earlier test had three garbled tails beside two wiped folders heal unaided. That is unsafe, since the rubbish may be the third copy of a write. `TestGarbledTailsBesideTwoWipedFoldersElectNobody` shows that case, and `TestTornTailsBesideTwoWipedFoldersHealUnaided` demands the healing where it is safe.
