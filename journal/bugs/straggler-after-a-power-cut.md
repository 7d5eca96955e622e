# A voter stayed behind after a power cut

**Found** by `TestPowerCutsLoseNothingAcknowledged`, in one run of CI on a new machine. A voter stayed 20,000 records behind for a minute, with syncs of 3.9 s. The lead moved six times because "its ID index is damaged or behind".

**Reproducing it.** The test passed four times of four beside a load average of 50 to 70 on 32 cores, so that run was not repeated exactly. Restarting one voter about four seconds after the others gave the same picture: syncs of up to 10 s, and 39 s to catch up.

**Causes.** The long syncs were no starved host. They were the voter's own catch-up, of up to 4 MiB on a disk of 0.5 MiB/s.

1. Each sync of the ID index queued behind one of those. So the index stayed full, and the voter applied 430 writes a second while it stored 1,000. The leader measures what is applied, and judged that slack would not help. A leader's index stays full in the same way, which is what it hands over for.
2. In the midst of a long sync a voter seems to take in nothing. It then failed the test for a straggler, which is a lag of at most eight seconds of its intake, and lost the slack that it already had.

**Fix.** While the ID index is full, the log takes no new entries, for at most 20 s, and not while the index is failing or the disk is short of space. A straggler that is being helped stays one. In the same case the voter then applied 1,000 a second, kept its slack, and was current after 16 s.

With a start five seconds late, three whole runs of the case took 45, 52 and 61 s before, and 36, 46 and 50 s after, on a loaded host. All six passed, so that case was not kept as a test.

**The same for one voter.** `TestFollowerKeepsForwardingThroughFiveLeaderChanges` failed twice on a loaded host, with a restarted voter still behind after a minute. On equal disks that a rush keeps full, a voter gains only by syncing less often, and stragglers were helped only after the leader's own restart. A voter that has been back in reach for five seconds, and would need over twenty more by itself, is now a straggler too (`TestAVoterThatCameBackAloneGetsSlackOnlyIfItNeedsIt`).

**Cost.** After a short fault of one voter in a rush, the cluster may give up a fifth of its rate for up to a minute. A validator whose index is full acknowledges later. The index of a default cluster is full only if it is two million writes behind.

**What is left.** A voter that is over eight seconds behind, in a cluster that can spare it, gets no slack, and catches up when the rush ends.

**Tests.** `TestTheLogPausesForAFullIndexButNotForEver` and `TestAStragglerKeepsItsSlackThroughALongSync` fail without the fixes. The fault test is unchanged.

Another failure of the five leader changes was [the test's own](five-leader-changes-counted-unsent-writes.md).
