# After a power cut, a bare majority was slow to elect a leader

**Found** by the project's fault tests, and shown by a black-box test by a model that had not written the code.

**How it showed.** One of the two validators that came back had been catching up, on a disk of 4 MiB/s. They had no leader for up to 8 s, where 5 s are promised.

**Cause.** That validator took over 6 s to open its folder. A start reads the log from its last waypoint, which was up to 16 MiB back, and writes again what is not known to be synced.

**The partial fix.** A waypoint is now written after each 4 MiB, if it takes at most 32 KiB. Those at the quarters of a segment are written as before, so a log of small entries loses none. The format is the same, and each release reads the other's files.

**Measured.** The first script, with the cut between 27 and 40 s into the rush, on a busy machine. Before, 4 runs of 10 took over 5 s, and the longest 8 s. After, none of 17 did, and the longest took 5 s.

**What that left.** That leaves no margin at 4 MiB/s. At 2 MiB/s two runs took 7 and 8 s, and 3 s if no validator had been behind. At 1 MiB/s they took 8 and 9 s. A validator that is catching up can have 8 MiB that no frame proves synced, and must still read and write those.

**A second attempt, which was undone.** Below 8 MiB/s, a catch-up synced 1 MiB at a time in place of 4, unless that lost over a fifth of the rate. At 2 MiB/s on a busy machine, 16 of 18 runs then took 2 to 5 s, and the others 6 and 7 s. It also [left a follower behind for good](one-slow-moment-shrinks-a-followers-syncs-for-good.md), which is worse than a late election.

**The fix.** [A catch-up's syncs are sized by the disk's gauge](../what-a-power-cut-leaves-cold.md), which has no such memory. At 2 MiB/s a leader then came after 3 s in two runs, and had come after 11 and 15.

**Cost.** Up to 0.6% more bytes in the log, and by calculation about 0.1% in a rush. An append waits for the sync before it once in 4 MiB, in place of once in 16.

**Test.** `TestAStartReadsLittleOfAFullSizedSegment` fails without the closer waypoints. `TestACatchUpOnASlowDiskKeepsItsSyncsShort` fails without the shorter syncs, and `TestASlowMomentDoesNotShrinkACatchUpsSyncsForGood` guards against the second attempt's fault. The script is retired.
