# An answer that needs no sync still passes a missing file

**Found** by a black-box test by a model that had not written the code. It is open.

**How it shows.** For up to half a second after one of its files is moved away, a validator acknowledges retries, and writes that the others have committed without it. Those answers are true, and nothing is lost. The loss of `weir.lock` is noticed as late.

**Cause.** [The check](acknowledges-after-a-file-is-gone.md) is part of each sync, so it keeps only the validator's own disk from counting toward a majority.

**What was weighed.** The loop could make the same check before each answer. It would then wait for the file system, which it must never do, since a validator whose disk hangs has to hand over. To stop on the kernel's event alone, with no look at the folder, might avoid that. It was not tried.
