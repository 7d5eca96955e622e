# A deleted marker turned a restart into a reboot

It was found by a black-box test by a model that had not written the code.

## How it showed

The markers' files were deleted under running validators. A later clean restart, with one voter down, stopped the cluster.

## Cause

The process went on changing a file that no longer had a name.

## Fix

The validator looks for its file four times a second and at a clean stop. If it is gone, it writes a new one from memory, maps that in the old one's place, and logs a warning.

## Test

`TestADeletedMarkerIsMadeAgain` and `test/known/fixed/deleted-marker-turns-a-restart-into-a-reboot.py`.

## Cost

Two system calls on tmpfs for each look. A kill before the next look still counts as a reboot.
