# With data=journal, an outage still passed for bad sectors

**Found** by a black-box test by a model that had not written the code.

**How it showed.** On ext4 with `data=journal`, 14 s of failed reads at a start cost the validators their logs.

**Cause.** ext4 accepts `O_DIRECT` there, and reads through the page cache all the same. So the probe of the drive was answered from memory.

**Fix.** Each probe first drops the pages of its file. Where the kernel refuses `O_DIRECT`, or `statx` says that the file has no direct reads, `mincore` must also show that the page is gone. Old kernels do not say, and get only the dropping.

**Cost.** A probed file leaves the page cache. Probes follow only a failed read.

**Test.** `TestAPageThatCannotBeDroppedIsNoReadOfTheDrive` fails without the check. The first script passes in both forms.
