# A folder's lock did not reach other hosts

**Found** by a black-box test by a model that had not written the code.

**How it showed.** Two mounts of one shared folder stood for two hosts. A second outbox started beside the first, and some 20 accepted transfers were lost. Two backups overwrote each other's frames, and a second validator damaged the first one's log.

**Cause.** The lock was an `flock` on the folder itself. Linux passes a lock to a network or FUSE file system only for a regular file.

**Fix.** `disk.OpenDir` also locks the file `weir.lock`, and a validator exits if that is deleted. `weir write` locks a file beside its folder of notes. The folder is still locked too, since earlier releases know only that. The file is never removed, because two processes could then hold different files of that name. A reader does not make it, so a read-only backup still opens.

**What is left.** An earlier release on another host takes no lock that could be seen. A mount with locks turned off keeps them local, and says nothing. A real NFS server was not tried.

**Cost.** One empty file in each folder.

**Tests.** `TestEitherLockKeepsOthersOut` and `TestTheNotesAreLockedForOtherHostsAndEarlierReleases` fail without the file's lock. The three first scripts pass. That of the outbox needed `weir outbox init` added.
