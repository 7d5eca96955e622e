# A trim that a full disk had forgotten stopped a bare majority

**Found** by the simulation, in seed 41008294 at 1c8ad409. No release had the bug.

**How it showed.** Two of three validators were healthy, and elected a leader. Nothing committed for as long as the third was away.

**Cause.** The leader had deleted files for a trim while its disk was full, and lost power before it had stored that the trim was committed. Its follower was behind those files, and [copies no log that starts past every known trim](lost-oldest-file-becomes-a-trim.md). The leader could commit the trim again only with that follower.

**Fix.** A validator whose start is explained by [its note of a trim](full-disk-doubts-a-trim.md), or by a word that it heard in this run, tells its peers that the log is trimmed that far (`TrimPoint` in `retention/retention.go`).

**What is left.** The note is missing if there was no room even for a name, and a crash came just after the files went. The follower then waits until it has heard every voter, and its status says so.

**Test.** `TestAFullDiskTellsOfATrimThatItCouldNotApply` fails without the fix. With the fix on that commit, the seed plays the same faults, and passes.
