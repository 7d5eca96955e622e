# An answer that needed no sync passed a missing file

**Found** by a black-box test by a model that had not written the code.

**How it showed.** For up to half a second after one of its files was moved away, a validator acknowledged retries, and writes that the others had committed without it. Those answers were true, and nothing was lost. The loss of `weir.lock` was noticed as late.

**Cause.** [The check](acknowledges-after-a-file-is-gone.md) was part of each sync, so it kept only the validator's own disk from counting toward a majority.

**Fix.** The loop asks before it passes on any receipt or the answer to a command. It must never wait for the file system, since a validator whose disk hangs has to hand over. So the kernel's event alone is now the verdict. The process tells its own changes apart by taking the queued events just before and after each of them. The watch also covers a file that is replaced, the lock, and a move of the folder or of any folder above it.

**What is left.** Where the system gives no event, the listing twice a second remains: on macOS, past the limit on `inotify` instances, for a removal by another host, and for a symbolic link on the way to the folder. No check there could avoid waiting for the disk.

**Cost.** One read that does not wait, for each grant with receipts. A file that is moved away and straight back now stops the validator or outbox too.

**Tests.** `TestNoRetryIsAcknowledgedOnceAFileIsGone` and `TestAValidatorThatLosesAFileAcknowledgesNoRetry` fail without the fix, and `TestALossIsKnownAtOnceWithNoSync` covers the events. The first script passes in each of its forms.
