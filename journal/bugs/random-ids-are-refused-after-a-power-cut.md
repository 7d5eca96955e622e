# Random IDs are refused after a power cut (open)

Found by the project's own checks of release 0.3.0.

## How it showed

A log with two million random IDs lost power on slow disks. Its new leader refused most of a light load for about 10 s.

## Cause, and what was tried

To show that a random ID is new, the leader needs a filter of every earlier ID, or a read of each index file. After a power cut it has neither in memory. The script's index is about 12 MB on a disk of 1 MiB/s. Saved filters would be a few times smaller, but are a new stored format, and would still take seconds to read.

We tried loading the filters before any other work of the index, with no pacing and in reads ten times as large. Writes were then refused for 7 and 6 s, against 10 and 9, where the script allows 2. What is left grows with the log, and unpaced reads would take the disk from a rush, so it was dropped.

## Test

`test/known/bugs/random-ids-are-refused-after-a-power-cut.py` shows it.
