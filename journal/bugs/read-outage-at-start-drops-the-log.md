# A second of failed reads at a start dropped an intact log

**Found** by a black-box test by a model that had not written the code.

**How it showed.** Three validators started while their shared drive failed every read for one second. Each set its log aside and gave up its vote. The status advised `weir found`, which then deleted all 151 acknowledged writes.

**Cause.** `disk.Outage` called the disk working if any file could be read, and read through the page cache. One cached page made every failed read a bad sector. The tests' disk had no cache. The founding looked only at the log's last index.

## The fix

- `disk.ReadAt` has three results: data, a bad sector, and `ErrOutage` for "cannot tell". A bad sector fails three times, between runs of eight `O_DIRECT` reads of another stored block, which must all succeed. `IsUnreadable` is true only of that verdict. A raw `EIO` from opening an ID file used to pass for damage too.
- `disk.Lasts` goes on trying and probing for ten seconds. It guards what cannot be undone: a suspect log, a damaged uncommitted tail, a lost checkpoint or label, a salvage, and the zeroing of a backup's block.
- A validator with set-aside files, a checkpoint's file or entries, but no usable checkpoint, reports the phase `recovering` and not `empty`. Nothing is founded over it, and the status says `NO USABLE LOG`.
- `weir recover` names the set-aside files, with their positions and old names.

## What was weighed and not built

Writing a probe proves nothing about reads, and needs space. Keeping the vote until the peers have shown a majority without it would cover a spell of any length, but the log is opened before the node can talk.

## What is left

If some blocks of a drive fail for over ten seconds while others work, they are bad sectors by any test. The files are then set aside and kept, and `weir recover` says how to put them back. macOS has no read that surely bypasses its cache, and ZFS has a cache of its own, so there only the ten seconds may protect. `O_DIRECT` alone [proved too little](outage-passes-for-damage-with-data-journal.md).

## Cost

Nothing while reads succeed. A start that meets a bad sector which costs the vote or the checkpoint takes ten seconds longer, and so does the repair of each bad block of a backup.

## Tests

`memdisk` now has a page cache. `TestACachedFileDoesNotMakeAnOutageDamage` and `TestNoSpellOfFailedReadsAtAStartCostsAnything` fail if the probe uses the cache. `TestABlockThatIsAwayForSecondsAtAStartCostsNothing` fails without the ten seconds, and `TestNothingIsFoundedOverWhatIsLeftOfALog` without the look for remains. The simulation has spells of failed reads, on some machines and on all. The first script passes on ext4, in both of its forms.
