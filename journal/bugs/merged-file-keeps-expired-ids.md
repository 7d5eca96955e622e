# One merged file kept every expired ID on a full disk

Found by repeats of `disks-that-fill-in-a-rush-never-forget-ids`, by a model that had not written the code.

## How it showed

The disks were full, and `--remember-ids` was lowered. In 7 runs of 20 nothing was freed, and writes went on getting `no_space`. The script was then made to trim every record first, which only hid the fault. With `--merged` it failed three runs of three.

## Cause

A sealed run is sorted by key, so its file can go only as a whole. A merge had put the IDs of the newest records, which are not trimmed, in one file with nearly all the others. The horizon could never pass its end.

## Fix

The index *sheds* such a file's expired IDs in spare time (`ids/shed.go`). It makes a tombstone of them, and copies the rest to a file of its own. A disk that is short of space does so once an eighth of the file has expired. Any other waits for three quarters, and for a pause in the trims. The copy must take under half of the free space. A crash in between leaves the old file, which then takes the place of both.

| Option | Verdict |
| --- | --- |
| Merge no IDs of records that are still in the log | With a long retention, lookups would search thousands of small runs. A horizon inside a file would keep it all the same. |
| Shed from an eighth on, on every disk | A horizon that creeps would have each ID copied about seven times more, for space that nobody lacks. |
| Punch holes in the file | Expired and live keys share every page. |
| Shed only when space is short | This was our first attempt. Once an earlier file had made just enough room, the large one stayed, with most of the index. |
| **Shed early when space is short, and late otherwise** | Chosen |

## Test

`TestAFileShedsItsExpiredIDs` fails without the fix. `TestAFileIsNotCopiedWithoutNeedOrRoom` holds the conditions, and the index's model test now sheds amid its crashes and transfers. The script has its workload of 0.6.0 again, and `--merged` stages the merged file. Writes then resumed in all seven runs.

## Cost

Each shedding reads the file twice, and writes what is left of it. By calculation, a log with room copies at most a third of its IDs once more, and a full one each about seven times if its horizon creeps. No format changes.

## What remains

A file whose live IDs need over half of the free space cannot be copied. At the default mark of 256 MiB, that is about five million IDs. It goes once further trims or time have left fewer.

By the code, a large file that holds random IDs is not forgotten on a full disk either. Their number is unknown, so the tombstone is taken to need as much room as the file. We did not change that. Tombstones and derived runs are merged whole, and have no such expired part.
