# A reader that committed in a loop crowded out writes

## How it showed

On disks of 1 MiB/s, a Kafka reader committed 1,024 partitions with metadata in a loop. Gateways that asked for half of the disks were refused.

## Cause

Entries of cursors take no credit, and the next could follow as soon as the last was applied.

## Fix

After such an entry, the next waits for as long as a tenth of the disks would take to store it, and at most a second. The reader then made one commit a second, and 97% of the gateways' writes were taken. The rest met the one entry of 230 kB, which holds such a disk for a quarter of a second.

## Cost

After a large entry on a slow disk, a save or a change of a shard's holder waits for up to a second more.

## Test

In `TestSavesInALoopLeaveTheDisksToGateways`, saves took 45% of the disks without the fix, where the limit is 25%.
