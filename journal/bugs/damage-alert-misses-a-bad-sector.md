# The alert for damage missed a bad sector

A model that had not written the code found it, on 0.6.0.

## How it showed

One sector of a stopped validator's newest file was overwritten. It restarted, gave up its vote and copied the log again, but `weir_damaged_entries` and `weir_repairs_total` stayed at 0. One flipped byte, which does less harm, was counted.

## Cause

Only repairs in place were counted. Damage that made `Open` cut a file or set it aside was not, and nor was a mended header or footer.

## Fix

The log counts both, and they add to `weir_repairs_total`. A missing or short file counts as damage. A folder that was moved or overwritten by a copy does not, and nor does a last write that a power cut may have torn, or else healthy disks would be replaced.

Another such model showed that this raised the alert only once. A start counts before the first scrape, so after a second bad sector the counter read 1 on both sides of the restart, and `increase()` saw nothing. The alert now also fires for any repair in a process's first hour. Keeping the count on disk would have trusted the disk that is failing, and an alert on any count would last until the next restart. The runbook now goes by the alert's return, and not by the counter.

A damaged entry that was not known to be committed, and that the leader's log then replaces, still shows only in `weir_damaged_entries`, for as long as it lasts.

## Test

`TestOpenCountsDamageOnceAndACopyNever` and `TestAStartNeedsNothingThatTheScrubHasLeftDamaged`. `deploy/alerts_test.yaml` has the second case.

## Cost

None.
