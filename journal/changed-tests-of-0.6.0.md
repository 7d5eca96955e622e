# The tests that changed with the last fixes of 0.6.0

A model that had not written the changes judged them. It read each change to an existing test, fixture or script from `4b2f93b2` to `c7de7369`, and compared the new scripts with the forms in which their bugs were reported. The verdicts come from reading, except where a run is named. "The old code" is `ca34e813`.

## Looser

| Test | What it lost | What would make it strict |
| --- | --- | --- |
| `TestAnUpgradedFolderDoesNotPayWhatWaitsInAnotherOldOne` | It forbade any search of the log. The fix needs one, but that is no reason to have no bound. It gained a check that the paid name has no void. | It is mended. The repeat may search twice, and searches before it are forbidden again. |

Two more were looser, and have been mended. Nine fixed scripts passed through `need_pace` if the cluster was slow, and now use `need`. `clustertest.Vouch` gave `--drop-archived` for every caller, and now only `Fork` does.

## As strict

| Test | Change |
| --- | --- |
| `TestSampleOutboxesStillOpen`, `TestUpgradedValidatorsTellAnOldCopyFromAnOutboxThatWasOffline`, `TestAllNineDisksAreLostAndTheBucketRestoresEveryTransferOnce`, `TestAVoidHidesNoLostTransferFromTheCluster` | Their timing changed, since an outbox now waits up to 80 s after a restore by design. Three check the epoch more often, and the last sleeps. Their assertions are the same. |
| `idle-kafka-client-undoes-a-move-back`, `keyless-coordinator-holds-the-retention` | The first allows the stale commit to be refused. The second lost a demand of its set-up that the fix rules out. Both still show their bugs on the old code. |
| `future-id-makes-others-too-old` | It is split into a fixed half, which shows on the old code, and an open half. |
| `moving-a-consumer-back-moves-a-slow-shard-forward`, `read-token-makes-another-consumer-skip` | Workers print to files. Both show their bugs at `58576ba2`, before their fixes. |
| `status-cannot-name-every-quiet-outbox` | It follows the manual to `--unsettled`, and demands the name in both forms. The old code fails for lack of that flag. |
| `slow-bad-sectors-stop-an-archives-salvage` | Its timeout of 90 s now counts as the bug. |
| `rush-outlasts-the-wait-for-voids` (open) | It has twice the voids and waits longer, to outlast the longer wait. |
| `TestASaleFromAnOutboxsUpgradeEndsAtOnceUnlessAnotherFolderMayHoldIt`, `sale-from-two-outboxes-upgrade-has-no-end` | Both went when their fix was undone. The wider bug's script is open again, and two tests in `outbox/upgrade_test.go` are back as they were. |
| `TestOnlyTheMD5OfTheBytesIsAReceipt`, `TestOnlyAMatchingReceiptSparesReadingBack` | Both went with the receipts. |
| `TestFoldersFromBeforeTheReturnOfNamesWaitForThose` | It always reboots after the rollback, and not half the time. It also passed without that line at `77a9d298`. |
| Two alerts, the vouch commands in two tests, Kafka's `awaitRefusal` | They follow new wording, a repeated flag's removal, and one more client's spelling. |
| Rigs, fakes, the simulator and the model of elections | They have new hooks and signatures. No checker lost a rule. |
| `.ci/run` | The fault tests are unchanged, but [start last](occasional-failures.md), on a less crowded machine. |

## Stricter

| Test | Change |
| --- | --- |
| `salvage-pays-a-fast-clocks-write-twice`, `confirm-gives-a-key-the-wrong-version` | A changed message no longer passes. |
| `abandoned-restore-makes-a-worker-skip` | Old folders that wait must say why. It shows its bug on the old code. |
| `absent-member-is-taken-for-a-key-holder`, `TestAValidatorWithoutTheArchivesKeySendsReadersOn` | Commands that were refused must now work and skip nothing. The script fails on the old code, at that refusal. |
| `TestEveryUploadIsReadBack` and the archive's sweep of harms | No object may be unread, and harm beyond mending must be reported. |
| `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` and the tests of late upgrades | Fewer voids are excused. |
| `TestACutOffOutboxIsListedOrSaidToBeBeyondTheValidatorsMemory` | A saved report must survive a restart of all validators. |
| Tests of strangers, returning names, vouches, old outboxes' sources, unsettled gateways, keyless brokers, replay at level 4 and a large write's pace | Each gained a fault, a case or more writes. |

## From `a661bcde` on

A model that had not written the changes read each one up to `1077cd6f`, and compared the new scripts with the forms in which their bugs were reported. It ran nothing. Four rows have left the first table, since their tests are strict again.

### Looser

| Test | What it lost | What would make it strict |
| --- | --- | --- |
| `TestAnOutboxThatIsUpgradedFirstAndUnderLoadLosesAndDoublesNothing` | A paid name from before the upgrade may have a void if it was repeated at the second outbox. [A fix](bugs/old-outbox-beside-a-new-one-leaves-a-410-without-its-void.md) needs some such voids, but the test excuses all. It also accepts `cancelled` for a repeat, so nothing in it now catches a paid sale that is called so. | Forbid `cancelled` for a paid name. Excuse its void only behind 64 other old payments. |
| `long-log-leaves-a-410-without-its-void` | It stages another case than the last form of its report: two new replicas that both start before level 4, with `--old-outboxes-stopped`. The report has an upgraded folder, and a replica that is added at level 4 without the flag. Its final demand is the same. No reason is given, and it may be a copy of an earlier draft. | Run both cases. |
| `quiet-kafka-partition-is-called-trimmed` | It is unchanged, but open again, so it is expected to fail. The reason is good: its fix made librdkafka lose records. | Fix [the bug](bugs/quiet-kafka-partition-is-called-trimmed.md). |
| `one-backup-beside-an-archive-stops-the-retention` | It rightly takes a notice for no fix, and is open again. But no test now demands that notice. | Check what `weir backup` prints in a test that passes. |
| `rush-outlasts-the-wait-for-voids` | It has 6,000 voids and `--check-every 4s`, in place of 30,000 and the default, and waits twice as long for an end. That saves time, and is fair: a new Go test holds a void back for ten minutes. Its author reports that the short form shows the bug at `a661bcde`. | Run `--full` before a release. |
| `TestGatewaysThatAGreatWeightCrowdsOutTryAgainSoonUnlessTheyAreMany` | Beside 100,000 gateways that wait, 37 s of silence pass, where it demanded 45 s. The reason is good: a pace no longer goes under 0.1, so the hint alone must do it, and a part of that is random. Its other cases are stricter. | Demand the whole turn of the mean of many hints. |
| The recordings for alerts (`deploy/recording_test.go`) | An age that rises by over half a second a second is recorded as rising by exactly one, so a gauge in the wrong unit would pass. The reason is weak: one failure on a busy machine, whose cause was inferred. | Correct only rates near one, or measure for longer. |

Four of these gained checks after that reading. The upgrade test forbids `cancelled` for a paid name, though it still excuses the voids. The reported form of the long log has a script of its own, and the script of one backup demands the notice. The recordings correct only rates between a half and two.

### As strict

| Test | Change |
| --- | --- |
| The conformance tests `readerAfterRecovery` and `abandonedRestore`, `TestInATreeOfEpochsEveryCursorContinuesItsOwnHistoryOrFails`, `TestAfterARestoreWhatNamesNoEpochMeansTheFirst`, `TestAReaderIsStoppedByARecoveryOrRewinds`, `file-at-the-trim-is-not-mended-after-a-vouch` | After a restore, a position with no epoch is now refused by design. They name epoch 1 and must still go on, and new checks demand the refusal. |
| Conformance's `keepAside`, `writers-hang-after-an-abandoned-restore`, `restored-cluster-cannot-take-its-archive-back` | They also delete what the host remembers of a restore, and so stand for other hosts. Their assertions are the same, and a new test has the same host. |
| `TestAnOrderedWriteNeedsNoTurnUnlessItsGatewayHasJustResent` | A gateway's first plain resend must now be answered, by design. The old assertions follow it, and two new tests bound that right. |
| `TestAPutIsTurnedDownOnlyIfItIsKnownToBeTooOld`, `TestOnlyARecentBacklogBesideAnotherOutboxIsSpared` | Each demanded a bug, and now demands the opposite. The first looks for the void in the log itself. |
| `unrecognized-old-kafka-clients-keep-offset-zero` | Its client starts in a trimmed log. For the untrimmed one, a unit test checks the earliest offset. |
| `stopped-tail-repeats-a-whole-page` | Its set-up needs 160 records handled, where the report needed all 200, which the fix rules out. It keeps its bound, and also fails on a skip. |
| `abandoned-restore-makes-a-worker-skip`, `kafka-batch-job-never-reaches-the-end`, `old-kafka-clients-keep-offset-zero` | They have new flags, mostly for open bugs. Their default runs are the same. |
| Rigs, fakes and the simulator | They have new hooks, signatures and shared functions. The fake log starts at level 5, and reports later conflicts in an ordered request. No checker lost a rule. |
| The other scripts that were reported or moved to `fixed` | Their code is unchanged. One reported script was left out, since [its bug's code is gone](bugs/one-slow-moment-shrinks-a-followers-syncs-for-good.md). |

### Stricter

| Test | Change |
| --- | --- |
| `outage-uses-up-the-wait-for-voids`, `new-outbox-voids-a-paid-transfer-after-a-restore`, `curl-is-refused-for-a-write-in-the-validators-log` | They stage their races, and use `need`. The last forbids `refused` even if the write does not commit. |
| `unsettled-omits-an-outbox-whose-backlog-was-refused`, `replays-use-up-a-gateways-share`, and three new scripts | `need_pace` became `need`. No fixed script uses it now. |
| `TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt` | A stale commit on a new connection must be refused again, and so must three more. |
| `TestATokenThatAnotherUserHasHeardIsOfNoUseToThem` | A shared token let any user in. Now only the file's owner, its group and `--allow-user` may pass. |
| `long-trim-relies-on-an-old-reading` | The trim must end whole. It goes over HTTP, and `other-commands-void-the-steps-of-a-trim` makes the same demands of `weir trim`. |
| `horizon-passes-a-reported-backlog` | The horizon must pass, and an outbox that refuses to start no longer counts as a fix. |
| `archive-readers-take-twice-their-memory` | Its limit is 256 MiB, where it was 400. |
| `added-kafka-group-is-stopped-if-no-broker-has-the-key`, `bare-position-passes-into-another-history`, `given-up-damage-stops-every-new-backup`, `large-kafka-commit-is-never-answered`, `replaying-readers-crowd-out-writes` | Each also checks an outcome: the listing, an old reader, a restore, the kept offset, or the readers' progress. |
| Tests of a stalled follower's claims, stalled headers, partial summaries, damage behind a trim, transfers cancelled elsewhere, and folders from before a replacement | Each gained a check or a case, or has a harder set-up. |

## From `de769394` on

A model that had not written the changes read each one up to `03328177`, and compared the new scripts with the forms in which their bugs were reported. The verdicts come from reading.

### Looser

| Test | What it lost | What would make it strict |
| --- | --- | --- |
| The black box's rule "a validator out of service says so" | It demanded `refused`. It now also takes a prompt `unknown` for a repeat, which [the manual](../docs/api.md) allows for a write that the validator still holds or has just committed. But any earlier attempt there, or through a proxy, excuses it, however long ago that committed. Three new planted violations guard the rest of the rule. | Excuse no repeat of a write that the validator had long known to be committed. |
| `waits-stay-long-after-disks-recover-in-steps` | Its code and its limit are the same, but [its bug is open again](bugs/waits-stay-long-after-disks-recover-in-steps.md), so it can no longer fail a run. Only a test in the model guards the partial fix. | Fix the bug, and move the script back. |
| The simulation's count of whole voters | A voter that was proved without its oldest files now counts as having lost data. So the simulation destroys and rolls back fewer disks beside it, and does not count it towards a healthy majority. No limit or seed changed. | Nothing is needed. [The old count went beyond the guarantees](bugs/simulation-forgets-a-lost-oldest-file.md), and a new test holds the new one. |

### As strict

| Test | Change |
| --- | --- |
| `cursor-of-another-sharding-skips-records`, `kafka-client-that-closes-commits-past-its-backlog`, `typescript-worker-repeats-an-uneven-backlog` | Each has a new flag, and two of those show open bugs. Their default runs are the same. |
| `TestTheFolderHoldsARushsFiguresUntilItEnds`, `TestAFastClockHoldsTransfersUpOnlyBrieflyOnALongLog` | The first follows a new name. The second now states its search's delay, which is still five seconds. |
| Kafka's fake log and members, and the conformance driver | They have new fields and signatures, which change nothing for the older tests. |
| `short-cut-stalls-a-kafka-group-for-a-whole-session` | Unlike the reported form, it ends its threads before it exits. |
| The other scripts that were reported | Their code is unchanged, except that three lost a flag that ran 0.5.0. The report of long waits has no script of its own, since the older one is open again. |

### Stricter

| Test | Change |
| --- | --- |
| `TestAnUpgradedFolderDoesNotPayWhatWaitsInAnotherOldOne` | Its repeat may search the log at most twice. |
| `TestNoLimitPassesAGatewaysBacklog` | It has a new case. Its case of a tombstone that was made ahead had made none, and now must. |
| `TestAValidatorWithoutTheArchivesKeySendsReadersOn` | A lookup must be sent on too. |
| `TestACommitOfOffsetZeroGoesBackToTheOldestRecordAndNeverForward`, `TestInputsAsPeopleSaveThem`, `TestATLSRecordThatNeverEndsIsCutOffOnAUsedConnection` | Each gained cases, and lost none. |
| `kafka-commit-of-the-earliest-offset-is-dropped` | The reported form also took an error. Now all five records must come again. |
| `running-kafka-group-is-not-called-trimmed-if-no-broker-has-the-key` | Unlike the reported form, it demands the client's error. It gives the listing ten seconds to follow. |

Four more changes came on that reader's advice, against failures by chance. The black box's rule does not time a repeat at a stalled process, as its other rules do not. Two scripts outlast a status that comes late, and one leaves kafkajs's own log out of the offsets that it compares.

The same reading of `ad384793` and `de769394`, by another such model, found the four tightened tests stricter, and the two mended scripts as strict.
