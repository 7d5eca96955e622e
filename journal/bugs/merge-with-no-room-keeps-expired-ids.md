# Once a merge of ID files has found no room, expired IDs are never freed, so full disks stay full and the cluster stays stopped (open)

Found by a black-box test by a model that had not written the code.

**Steps.** Run three validators on small tmpfs disks, with a retention and the default `--remember-ids`. Write a little over 16 spans, so that the sealed IDs (about 150 MiB) are due for a merge while the disks are nearly full. Let the rush end, and then let the disks pass the mark by 20 MiB. Run `weir retention --remember-ids 5s`. The script takes three to five minutes. Its shorter span and low bound only save time.

**Expected:** the IDs are forgotten, and writes resume by themselves.

**What came:** 70 s later writes still got `no_space`, and the IDs took as much as before. It showed in 2 of 2 runs. In the control the disks have room until the merge is done, and then fill just as far. Writes resumed in 14 s and 12 s.

The cluster is not over capacity here, so this differs from `disks-that-fill-in-a-rush-never-forget-ids`.

**Cause.** `advanceMerge` (`ids/work.go`) sets `view.cramped` if the free space is under twice a merge's sources. `toForget` (`ids/tombstone.go`) returns nothing while that is set, although `advanceMerge` has an exception (`shrinks`) to let forgetting run on a tight disk. Only `install` clears the flag, and a cluster that takes no writes makes no new run. By reading, a restart clears it too, which the manual does not say.

By calculation, disks that remembered IDs have filled will usually be in this state. At the default span, the merges need about 0.6 and 10 GiB free, far above the mark of 256 MiB. By reading, IDs that expire by themselves are kept in the same way.

**Fix.** Let `cramped` hold back only the job that lacked room, so that a sealed run which shrinks is still forgotten. Clear it when the horizon moves or the free space grows.

## Test

`test/known/bugs/merge-with-no-room-keeps-expired-ids.py` shows it.
