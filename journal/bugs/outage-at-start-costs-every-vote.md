# A short outage of shared storage during a start cost every vote

**Found** by a black-box test by a model that had not written the code.

**How it showed.** The storage failed reads and writes for a second, while three validators read their files' headers. Each found "no readable header", and set that file and all later ones aside. A restart loop during a longer outage did the same.

**Cause.** `readSegment` took a failure for an outage only if over 16 blocks were bad. An outage that ended sooner looked like bad sectors, and the first block was never read again.

**Fix.** Every read of the log store now goes through `disk.ReadAt` (`logstore/judged.go`), which reads again while it probes the drive. A survey that finds a loss and has met a bad sector is repeated for ten seconds before anything is changed. [The other form of this bug](read-outage-at-start-drops-the-log.md) has the design, its limits and its cost.

**Tests.** `TestNoSpellOfFailedReadsAtAStartCostsAnything` begins spells of six lengths at each of a start's first reads. `TestADiskThatFailsSomeReadsHasNoDamage` fails with one probe and one second read. Both first scripts pass, through three outages each.
