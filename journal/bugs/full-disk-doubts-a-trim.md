# On a full disk, a restart just after a trim looked like a lost file

**Found** by a black-box test by a model that had not written the code, as what was left of [an earlier bug](restart-after-a-trim-looks-like-a-lost-file.md). No release had it.

**How it showed.** A validator that was short of space heard of a trim, and restarted beside a voter that had not. It answered `repairing` for the trimmed records, where `trimmed` is promised.

**Cause.** Such a validator takes no entries, so it deletes its files on a peer's word. That word was stored nowhere.

**What was weighed.** The log's record of the validator's identity could carry it, but that write would queue behind the entries that are held off the disk. `log-first-N` cannot stand for it, since a start sets that after the loss of a file too.

**Fix.** Before it deletes on a peer's word, the validator names the last entry in an empty file, `log-trimmed-N`. A start counts those entries as trimmed, but none past the start of its own log.

**What is left.** If there is no room even for a name, the note is made after the files have gone. A crash between those two steps leaves a start that the validator cannot explain. So may one just after it has dropped its log for the leader's. It then refuses reads of the earlier records, and says why, until a peer tells it of the trim.

**Cost.** One more kind of file, which earlier releases ignore, and one more sync of the folder for such a trim.

**Test.** `TestAFullDiskRemembersATrimThatItCouldNotApply` fails without the note. The first script showed the bug in 2 runs of 8 before the fix, and in none of 12 after it.
