# A lost oldest file read as a trim until a peer was heard

**Found** by a black-box test by a model that had not written the code, as what was left of [an earlier bug](lost-oldest-file-becomes-a-trim.md).

**How it showed.** A validator lost its oldest file, and restarted with no peer in reach. Reads with a `min_position` got `trimmed` on a log that was never trimmed, and `weir read` exited with 0 after 531 of 800 records.

**Cause.** The log's start passed for a trim until a voter proved that it was none.

**Fix.** The proof is now owed the other way. A start past every known trim refuses reads from before it, until a majority of the voters are seen to hold no more (`MayLackStart` in `transfer/start.go`). That needs nothing stored, so it outlasts a restart.

**Cost.** A log that was restored with `--all-history` from a pruned backup rightly starts late. After a restart, such a validator refuses a read from the oldest record until it has heard a majority. Reads from a position that it holds are served as before. A black-box test by a model that had not written the code objected to that, so such a restore now puts the trim point at the log's start. `TestALogThatIsRestoredWithALateStartIsReadWithNoLeader` fails without it. The cost stays for a log that an earlier release restored, until its next trim.

**Test.** `TestALostOldestFileIsNoTrimWhileNoPeerIsHeard` fails without the fix. The first script passes, with and without `--peers-up`.
