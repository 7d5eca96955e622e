# Readers that stopped in a rush never caught up

The release check of 0.3.0 met it, and a black-box test by a model that had not written the code showed it on one machine.

## How it showed

Six readers of a 4-core validator stopped for 3 s at 85,000 writes a second. They then lost 32,000 records a second for as long as the rush lasted, so retention could pass them. Readers that never stopped kept up.

## Cause

A reader over 8,192 records behind takes its turns in the lane for replays. While writes came in and readers competed, that lane rested for three quarters of its time, whether or not they were gaining on the log.

## Fix

A lane counts what its readers are due: two records each for every one that the log grows by. It rests only while nothing is due. The count is the lane's and not a reader's, so it also serves readers of pages, who have no lasting state. Searches go by the same rule, but still rest after a turn that waited for the disk.

## Test

`TestReadersThatStoppedInARushCatchUp`, in simulated time. Without the fix none of six caught up. `TestReplaysThatOutrunTheLogLeaveTheCoresToWrites` holds the old limit under a lighter load.

## What else was tried or weighed

Counting a reader as live by time, and not by records, only moves the cliff to a longer pause. Lending late readers the live lane would make tails wait behind replays.

## Cost

In a rush, replays that a sixteenth of the cores cannot keep at twice the log's rate may take the whole of their quarter. More readers than that quarter can serve still fall behind.

## A month-end with sixteen readers

Three validators with 128 MiB of retention were offered 90,000 JSON writes a second over gRPC for two minutes, on a machine that had other work. They committed 62,666 a second, so the run is not valid for speed. Its sixteen readers checked all 7,651,103 records, and `unchecked_records` was 0. It was not run on nine machines.

`month-end-json.yaml` was then run with its nine validators, sixteen readers, 128 MiB of retention and a rush of two minutes, in alternating runs on one 32-core machine.

| Build | Goodput in the rush | Its p99, ms | The host kept the cores waiting, s |
| --- | --- | --- | --- |
| `3f5b9a9` | 78,792, 82,810, 87,235 | 211, 182, 106 | 342, 149, 6 |
| `8656d5e` | 81,234, 82,040, 84,839 | 188, 152, 133 | 260, 148, 2 |

In each of the six, the checker went through every acknowledged write, 10 to 11 million, and every promise held. The first run of `3f5b9a9` was not valid. In the pair that the host left alone, the new build committed 3% less.
