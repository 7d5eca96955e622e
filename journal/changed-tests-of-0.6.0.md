# The tests that changed with the last fixes of 0.6.0

A model that had not written the changes judged them. It read each change to an existing test, fixture or script from `4b2f93b2` to `c7de7369`, and compared the new scripts with the forms in which their bugs were reported. The verdicts come from reading, except where a run is named. "The old code" is `ca34e813`.

## Looser

| Test | What it lost | What would make it strict |
| --- | --- | --- |
| The fixed scripts `outage-uses-up-the-wait-for-voids`, `unsettled-omits-an-outbox-whose-backlog-was-refused` and `new-outbox-voids-a-paid-transfer-after-a-restore` | With `need_pace`, a run that misses its fault counts as fixed. That call was meant for open bugs, so there is no good reason. | Stage the race, and use `need`. |
| `TestAnUpgradedFolderDoesNotPayWhatWaitsInAnotherOldOne` | It forbade any search of the log. The fix needs one, but that is no reason to have no bound. It gained a check that the paid name has no void. | Count the searches again, and bound them. |
| `TestAnOutboxThatIsUpgradedFirstAndUnderLoadLosesAndDoublesNothing` | A sale that got 410 no longer needs a void, since the outbox sends none when its search cannot tell. Its other changes are stricter. | Done: it demands the void again. |
| `TestATransferThatIsTooOldBecauseItWasPaidIsNotVoidedAfterARestore` | It looks with `Get`, not `Wait`. Its old form failed at `aaf12b2c`, so the change hid [a new bug](bugs/get-that-waits-voids-a-paid-transfer.md). That is fixed for `GET`. Go's `Wait` may still call for the void, and says so. | Look with `Watch`. |
| `TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt` | A stale commit on a new connection need not be refused. Its old form failed at `77a9d298`, which undid half of a fix. | Fix [the open bug](bugs/reconnected-kafka-client-undoes-a-move-back.md), and restore the case. |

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
