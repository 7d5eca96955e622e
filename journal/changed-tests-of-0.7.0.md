# The tests that changed with the last fixes of 0.7.0

A model that had not written these changes judged them. It read each change to an existing test, script, simulation, model and black-box check from `6df7c7f1` to `a827f4e8`. It also compared CI, the disks that fill and the test of two releases with release 0.6.0, which is `744a7fa4`. The verdicts come from reading, except where a run is named.

## Looser

None of these has been made strict again.

| Test | What it lost | What would make it strict |
| --- | --- | --- |
| `TestAllNineDisksAreLostAndTheBucketRestoresEveryTransferOnce` | Each of three merchants had a minute for its wait and its retries. Now all the waits share one minute, and all the retries, side by side, share another. That is less time in all, and the checks are the same. But the first merchant's retries had about 17 s, so they may now be three times as slow. | Retry in turn, with 20 s for each. They take 7 to 13 s, so a busy host could fail that, as it could the old form. |
| The simulation's healing | An operator now empties a copied folder that an election waits for, where the cluster had to heal unaided. The wait is by design, but the simulation takes the validator's word that it is needed. | Compare the ends of the logs there. We planted a wait for every copy, and `TestACopiedFolderThatHoldsNothingMoreIsNotWaitedFor` failed, so that mistake is still caught. |
| `TestEveryClauseIsNeeded`, for `stuck-voters` | Leaving that clause out now also hides strayed folders while a voter is stuck. So it no longer shows that this clause alone is needed. The search of the whole rules is not affected. | Find a case that only this clause prevents. |

## In doubt

`disks-that-fill-in-a-rush-never-forget-ids` has the workload and limits of 0.6.0 again, and no longer trims first. A filler takes whatever is freed. It leaves 160 MiB until the disks have been shown to be full, and then 248 MiB, as before. We put [the original bug](bugs/disks-that-fill-in-a-rush-never-forget-ids.md) back, and ran both forms on three cores, up to five at once. Most runs waited 40 s for writes, in place of 90.

| Form | Runs that reported the bug |
| --- | --- |
| That of 0.6.0 | 5 of 5 |
| The present one | 6 of 8 |

We traced one of the two misses. The cluster had stopped calling its load a rush by the time that it stopped for space, so the bug had no trigger. Both forms check for a rush only before the disks fill, and these few runs cannot tell them apart. A `need_luck` for `over_capacity`, just after the stop, would close that gap. We left it out, since three unlucky stagings fail a run, and we have not measured how often that would happen. `TestARushLeavesTheDisksAloneWhileTheyAreFull` failed at once with the same bug.

## As strict

| Test | Change |
| --- | --- |
| The drill's rule "a write for an earlier epoch is refused" | All 30 writes must still get `wrong_epoch`, and none may be in the log. Each may first be put off for 5 s, by a refusal that the validator's status explains. `no_leader` passes only if no epoch is named. The old rule took those true refusals for a broken promise. |
| The black box's registering of gateways | It outlasts a change of leader for 5 s. This is set-up, and judges nothing. |
| `TestTwoReleasesOutlastFaultsTogether` | Unlike in 0.6.0, a wiped validator that is far behind may get a faster disk under the old leader, which does not hold back for it. It must first keep 0.8 of the cluster's pace over 80,000 writes on an equal disk, and join within the same minute. That is stricter than at `6df7c7f1`. Under the new leader nothing changed. The patch for relays and the refusals of level 4 went with release 0.4.0, which it no longer runs. |
| `TestVouchingForMovedFolders` | A vouch for a majority now begins an epoch by design, so it demands exactly one, which must be lossless, and otherwise none. The third folder is now a batch shorter, since a longer one is waited for. The simulation tests that wait. |
| `power-cut-after-a-vouched-move-loses-the-log` | Its writes after the move name the new epoch. |
| `replica-ignores-names-that-came-back`, `returned-names-are-not-waited-for` | They renew a certificate before its name returns, which is now enforced. |
| `await_rest`, in the scripts' frame | It ignores the sizes of log files, which grow a little while idle. It only sets up. |
| Conformance's `bundlesByItself` | A second client sends the large writes. The first must still stop bundling with its next try. |
| `runParts`, in the tests of `weir bench` | The parts start after 15 s, in place of 5. Their load and checks are the same. |
| `TestAFolderWithoutLocksHasOneHolder` | It moved with its code, and waits for the paused holder's last beat. |
| The outbox's `payUnheard`, and the case "never sent" of `TestAFolderChangesItsGatewayOnlyIfNothingCanHaveCommitted` | Neither races with the outbox's start any more. Their assertions are the same. |
| `TestALineThatAPipeCutShortIsLeftForTheRerun`, `TestFormatsAndReads` | They give a whole payload in a file. A pipe is now refused, which a new test demands. |
| `TestALongLogIsIndexedOnceInBoundedMemoryAndALostFileIsMadeAgain` | All its times moved by one constant, since 1970 now counts as undated. |
| The callers in the simulation of the whole system | A PUT waits with `Await`, as the outbox's handler now does. The ledger's rules are the same. |
| Rigs, fakes, the simulator's machines, and the scripts' last line | They have new signatures, fields and labels. No checker lost a rule. |
| The samples of the unreleased format | They gained seven fields, and lost none. |

## Stricter

| Test | Change |
| --- | --- |
| The model of elections | A folder that returns is no longer assumed to be an old disk. The search copies folders too, and three new clauses must each be needed. |
| The model test of the ID index | Its plans also shed expired IDs, with no new random draw. |
| `TestAVouchBringsBackNoKeyAndNoToken`, the log store's `mendEverything` | Each gained an assertion. |

## CI

No job has left it since `6df7c7f1`, and we found none of 0.6.0 missing. All twelve timed jobs keep their limits. Each [heavy job](cores-of-their-own.md) has at least the share of the cores that it had in 0.6.0, and has them to itself. Two things differ from that release all the same:

- The lab counts threads by the cores that it may use. A pinned test of three validators now gives each two threads, where it gave five. Nine validators have two each, as before. A proxy has one or two, where it had three.
- A script is killed after 900 s, where it had 600. That came with `6df7c7f1`, and the scripts' own limits still bind.

## The new scripts

We read 28 for ways to fail a run by chance. Seven of open bugs were mended, and each then showed its bug in one run.

| Script | What could have failed a run |
| --- | --- |
| `curl-resend-to-another-validator-reads-refused` | It read every file of the log, including those that come and go. |
| `kcat-commits-a-record-that-it-never-printed` | It assumed that a write had been acknowledged. |
| `many-gateways-hold-up-the-archives-takeover` | It needed half a million gateways to be archived in five minutes. |
| `no-inotify-lists-the-folder-at-each-sync` | It needed a user namespace, which a host may forbid. |
| `restore-of-a-backup-from-before-a-growth-undoes-all-history`, `tail-passes-the-last-read-of-a-stalled-reader` | One refused read raised an exception. |
| `verdicts-come-late-in-a-rush-on-slow-syncs` | It needed commands to succeed amid its rush. |

Three played a heavy load among the light jobs, and now have cores of their own. They are the third and the last of that table, and `joiner-copies-the-tombstones-again-and-again`. We did not compare the new scripts with the forms in which their bugs were reported.

## The fixes after `3968b49c`

Another model, which had written none of these changes, read each change to a test, script or fake since that commit. It also wrote the mends below, which nobody else has checked. They only add conditions, or change set-up.

| Test | Was it wrong? | Verdict |
| --- | --- | --- |
| `TestVouchingForMovedFolders` | Yes. It demanded a lossless epoch of copies that may be old. | It became looser, since nothing showed any more that readers go on. It now demands that a cursor from just before the move is kept, and failed when we planted an epoch that keeps too little. It has also gained checks of the tokens and keys. |
| `TestAfterAnOutageSharesHoldAndCapacityIsAGuessAgain` | Yes. The queue is now half of a new leader's by design. | It became looser, since a queue of nothing passed. `TestARushThatReturnsAfterAnOutageMayQueueHalfOfTheGuess` now bounds it from both sides. |
| `TestEachWriteKeepsItsAnswerOrderReportAndEpoch` | Yes. On crowded cores a queue rightly refuses a request. | It became looser, since it repeated any request that got `over_capacity`. Now it repeats only one that has waited 100 ms, or that the edge's own queue has refused. A needless refusal by that queue still passes. |
| `TestVouchedCopiesBeginAnEpochOnlyIfTheyAreAMajority` | Yes, as the first. | As strict. The simulation's ledger still forbids any loss there, whatever the epoch says. |
| `remembered-rush-floods-disks-that-come-back-slower` | Its set-up was. A start must first sync what the kill has left. | Its load, times and promises are the same. Its set-up is looser: a start that takes over 4.5 s fails it only the third time in a row. No broken promise is staged again. |
| `tail-saves-its-cursor-past-its-pipe` | Yes. It wanted records counted for a reader that never came back. | As strict. The original bug fails its first `want`, before the new line. |
| `TestASilentValidatorIsLeftAndNothingIsSentTwiceOrRefusedFalsely`, `TestAValidatorThatReadsNothingGetsWritesRefusedAndNotQueued` | The first could freeze a validator that got no more writes. | Stricter. Its set-up demands more, and the checks and limits of both are the same. |
| `TestACursorSurvivesItsTextAndNoPartOfThatIsOne` | Yes. Beside a tag, a term now has 33 bits. No release has written a tag. | Stricter, by four more shapes and a test of a term that does not fit. |
| `TestAStateLacksOnlyTheStretchesOfAnotherBranch`, itself new | Yes, once a stretch could begin within a term. | Narrower, as the rule is. A fork is seen only from a later term than the other side's last stretch. A grown log always has one. |
| `TestAGrowthRevivesNoExpiredPaymentAndExemptsNone`, and the tables of cursors' tags and of handovers | No | Stricter. They only gained cases. |
| The outbox's fake log, the rigs of Kafka's port and of edges, and the samples of the unreleased format | No | They gained fields and lost no rule. The fake states its fates' epoch with no deadline too, as validators do. |
| Six scripts that moved from `bugs` to `fixed` | No | Their code is the same, but for one more `want` in `tail-passes-the-last-read-of-a-stalled-reader`. |
| `cursor-of-a-since-is-refused-for-a-narrower-range`, `deadline-loses-a-payment-that-snapshots-answered` | No | Both were expected to fail, and gave way to Go tests. We ran the first, which passes. The second is now the control of an open bug's script, which CI does not run, so no job plays that whole case on real processes. |

The new Go tests that use real time ran 30 times or more on two crowded cores. Each new light script ran six times or more. Six could have failed a run by chance, and were mended.

| Test | What could have failed a run |
| --- | --- |
| `TestAnIdleClusterIsTakenForGoneOnlyIfItDoesNotWork` | It ended while its answer was still being synced. It failed 3 runs of 60, and none of 100 since. |
| `vouched-copies-from-before-the-upgrade-begin-no-epoch` | It took the advice to vouch without a late validator for the advice that it awaited. It failed when we started one 4 s late, and now passes that. |
| `TestAReaderIsAtWorkUntilItWaitsForItsOwnPipe` | A look at its shell could span a redirection. We found that by reading, and 150 runs did not show it. |
| `paced-batches-let-a-flooder-take-many-shares` | It needed a rate, and that no election came. |
| `validator-that-crashed-as-the-upgrade-ended-never-rejoins`, `exemption-pays-a-job-that-snapshots-expired` | The first needed to win a race, and the second needed one command to be answered in time. Neither failed in six runs. |
