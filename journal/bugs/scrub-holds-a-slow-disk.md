# The scrub held a disk that had suddenly slowed

**Found** by `TestTheScrubLeavesASlowDiskToTheWrites`, when other changes moved its draws. A pause of 500 ms was added to the test, which hid the fault.

**How it showed.** With the pause taken out, a write waited 2.3 s for the disk in one of 41 seeds, against a limit of 1 s.

**Cause.** A step of the scrub reads twice what the log has taken in since the last, so that it laps a log under retention. That lead was added on top of the ceiling, which is what a slow disk can give at once.

**Fix.** A step reads its bytes in pieces no larger than the ceiling, one straight after another, and gives up the rest once it has taken 250 ms. A fast disk still gets the whole lead.

**Tried before.** Keeping a step within the larger of the ceiling and the lead failed 4 seeds of 60. Spreading the lead over later ticks was not run: at 64 KiB in each 10 ms it is too slow to lap a log at normal load.

**Cost.** One more turn of the loop for each piece.

**Test.** That test has lost its pause, and plays 41 seeds in place of 3. It fails without the fix.
