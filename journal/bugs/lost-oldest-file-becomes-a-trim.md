# A lost oldest file became a trim, and spread

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A validator's oldest segment was deleted. It rejoined without those records, and answered `trimmed` for them. Two disks were then replaced while it led, and the records were on no validator.

**Cause.** The start-up recorded the new start as a trim. Nothing compared a log's start with the trim point, and a joiner adopted the leader's start.

## The fix

`transfer/start.go` looks for proof: a voter that holds records from before this log's start, which no known trim has reached. While there is one, the validator refuses reads of those records as `repairing`, does not ask to join, and hands over the lead. Once the leader holds them, it gives up its Raft ID and copies the log again. A voter does that only if the others are a current majority, and voters go in the order of their names.

A log's base counts as committed. So if neither a record of the start nor the stored commit index shows that it is, the start-up sets every segment aside (`dropUnprovenStart`). The simulation found that case, in which a validator went on from an entry that had been replaced.

A joiner starts past the trim point only if no voter holds more. It must have heard them all, or in a restored log a majority. `weir verify --cluster` reports different starts.

## What was tried, and what was only weighed

The first version demanded that the leader had applied as far as this log's start. Seed 710842 lost a file that ended in entries which never committed, and waited for ever. Two seeds in 10,000 then dropped the log while a start was still reading it, and the validator exited on that read's error. It now ignores such a read.

Setting every segment aside whenever `log-first-N` names a missing one is two lines. It misses a clean-up that takes that file too, and folders in which an earlier release has already recorded the loss. It also needs room for two logs, and leaves nothing usable if all validators lose the file.

Demanding that no log start past the trim point would stop clusters that were restored with `--all-history`. It would also misfire after a power cut, when a validator has acted on a trim that it no longer knows to be committed.

## What is left

If `log-first-N` is gone too, and no voter that holds the records is in reach, nothing shows the loss. The validator then votes until one is, but [does not say `trimmed`](lost-oldest-file-reads-as-trimmed.md). In a cluster of two neither can be spared, so the validator keeps its vote and the status says what it lacks.

## Cost

The whole log is copied, and not only the lost file.

## Tests

`TestALostFileThatEndsUncommittedLeavesNoBase`, `TestALostOldestFileIsFetchedAgain`, `TestTwoVotersThatLackTheStartFetchItInTurn`, `TestAJoinerDoesNotCopyALateStartWhileAVoterIsAway` and `TestVerifyFindsAValidatorThatStartsLate` each fail without their part of the fix. The simulation deletes oldest files, and every run now ends by checking that no member starts past the trim point. The first script passes with and without a retention.
