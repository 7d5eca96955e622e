# A seed that destroys one disk too many

**Found** by the simulation, in seed 42009481 at 5c24d621, as the one failure in 10,000. The flaw was the simulation's.

**How it showed.** Four voters elected nobody. One had been wiped, and another was in doubt after a damaged last write, and was kept down.

**Cause.** The one in doubt had caught up and removed `log-doubt`, but its disk hung in the sync of the folder. A trace shows that this sync never ended. `canSpare` read the folder's names as they are before a sync, so it took that validator for whole, and let another be wiped. A power cut then brought the file back. With two of four voters damaged, no majority was healthy, and the cluster was right to wait.

**Fix.** `canSpare` does not count a validator whose removal of `log-doubt` or `log-suspect` is unsynced. No check has changed, and neither has the choice of a majority that must heal. The 100 seeds that CI runs leave the same traces as before.

**Test.** `TestNoDiskIsSparedWhileAPowerCutCouldBringBackAnothersTailCut` fails without the fix. Seed 42009481 now passes.
