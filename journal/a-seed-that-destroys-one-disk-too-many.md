# A seed that destroys one disk too many

**Found** by the simulation, in seed 42009481 at 5c24d621, as the one failure in 10,000. The flaw is the simulation's, and is not mended.

**How it showed.** Four voters elected nobody. One had been wiped, and another was in doubt after a damaged last write, and was kept down.

**Cause.** The one in doubt had caught up and removed `log-doubt`, but its disk hung in the sync of the folder. A trace shows that this sync never ended. `canSpare` reads the folder's names as they are before a sync, so it took that validator for whole, and let another be wiped. A power cut then brought the file back. With two of four voters damaged, no majority was healthy, and the cluster was right to wait.

**What a fix needs.** `durable` must take a removal that has not been synced as one that may be undone. That changes which faults the seeds play, so it needs a long run of its own.
