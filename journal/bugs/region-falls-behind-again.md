# After a power cut in a rush, a region falls behind again (open)

Found by the project's own runs of [a region's loss](../a-region-comes-back.md).

## How it shows

The region becomes current, stops applying some seconds later, and is 2 to 4 s behind for about 15 s.

## Cause

It does not happen without trims. The first trim after the power cut makes the region read its log back, for two reasons.

1. The index of times is saved every 256 MiB, so the power cut takes its newest blocks. A trim needs them, and one step read up to 128 MiB. In a rush each read waits behind a sync, so that step took 14 to 26 s. The ID index shares the worker, and got no turn. Once that is full, nothing is applied.
2. Tombstones are made from records that have just been added. Whenever the worker is kept for over 4 s, as in that step or in the catch-up, a gap is left, which a later trim reads back.

## Fix so far

In a rush such a step reads 512 KiB, unless the disk is short of space. At a third of the script's rate it then took 0.4 s, and the other jobs had their turns. The region stayed current in two runs, of which one was short of cores. But without the change it had fallen behind in only one run of six at that rate.

## Why it is still open

The script shows the bug only while the disks limit the rush, and the shared machine mostly had too few cores for that. In the one run that came near the disks' rate with the change, a voter was behind for one second, by 112,000 records, which the script allows. The region also still reads back the gap from its catch-up.

## What else was tried

Reading that gap at a twelfth of the log's rate left the lag as it was, and would hold trims for minutes. Fetching the tombstones from a peer would end those reads, and was not tried.

## Cost

After a power cut in a rush, the region deletes trimmed files about twice as late. Until then, its reads by time across the trim can answer `repairing`.

## Tests

`TestTimesThatARushMustReadBackLeaveTheIDIndexItsTurns` failed without the change. `test/known/bugs/region-falls-behind-again.py` is expected to fail.
