# The simulation forgot a lost oldest file, and destroyed more than a minority

**Found** by the simulation, in seed 916721 at a67c1737. The fault was the simulation's own, and no validator changed.

**How it showed.** Of four voters, the three that the simulation had healed elected no leader in 60 s. Nothing was lost.

**Cause.** At 24.9 s, v5 lost its oldest segment, and rightly counted as having lost data. At 26.3 s a byte of it was flipped, which marks a folder as one that may have gone back with no trace. Such a folder counts as whole again once its validator is proved, and v5's marker proved it 9 ms later. But a proof speaks only of the log's end, and v5 still started at position 32. So at 28.2 s the simulation thought that it could spare v3, and destroyed its data too.

Two of four voters had then lost data, and [the guarantees](../../docs/guarantees.md#what-all-four-assume) cover only a minority. Nor was v5 healthy, as the promise to drain demands of a majority. It lacked both its first records and what it needs to do without them, so it could not replay its log, and it may copy a log only from a leader.

**Fix.** A validator that was proved without its oldest files counts as having lost data, until a trim has passed them or it has taken a new Raft ID.

**Test.** `TestAProofDoesNotMakeUpForALostOldestFile` fails without the fix. With the fix on that commit, the seed passes.
