# A validator acknowledged writes after one of its files was deleted

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A closed log file was moved out of the folder. The validator went on acknowledging writes for up to half a second, though the manual says that it exits first.

**Cause.** A sync checked only the folder and the file itself. The other files were listed twice a second.

**Fix.** Each sync also takes the names that have left the folder from `inotify`, and looks for those that are needed (`disk/departures_linux.go`). Linux queues such an event before the removal returns, so a write that is sent afterwards cannot be acknowledged. If the queue overflowed, the system gave no watch, or it is macOS, the sync lists the folder instead. An outbox's folder has the same check.

**What else was weighed.** A listing at every sync grows with the log. The folder's own time of change moves at every sync, since the counter is kept in a name.

**What is left.** On a network file system, a removal by another host is still found only by the periodic listing.

**Cost.** One read that does not wait, for each sync, and one `inotify` instance.

**Test.** `TestAWatchedFolderNoticesWhatOthersTakeAway` now demands that a sync sees the loss of a closed file, and fails without the fix. The first script passes.
