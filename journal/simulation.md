# The simulation

**Problem.** The promises must hold under faults that overlap in ways nobody would think to script, and a failure must replay.
Real processes give a few schedules a minute, and never the same one twice.

`internal/lab/sim` runs real `node.Node`s, with the real log store and ID index on `memdisk`, as a second `host.Host`.

```
go test ./internal/lab/sim                                         # 100 seeds and the named schedules
go test ./internal/lab/sim -run TestSeeds -seeds 10000 -v -timeout 0
go test ./internal/lab/sim -run TestSeeds -first 1234 -seeds 1 -story
```

A seed replays only on the commit that ran it. A seed costs about 0.22 s of CPU.

## One run

1. Found a log on 3, 5 or 9 validators, in a quarter of the runs amid crashes. The seed also draws latency, a second site 40 ms away, disk speed, segment size, the bound and which kinds of fault to use.
2. Overload it with writes, retries, resends, conflicts and reads, while 30 kinds of fault and command overlap. Some faults are aimed at a validator just after it logs a change, such as an election or a swap of voters.
3. Heal a bare majority. Each of the rest keeps a fault without end, such as a one-way cut or a hung or full disk. Within 60 s the backlog must drain, all credit must return, and each healthy validator must commit a write and serve a read.
4. Heal all. Every member must take its seat and give the whole log.

The quick set fails unless every kind of fault was injected, and retirements, transfers, repairs and handovers all happened.

Two more tests run a tenth as many seeds, and have the operator act after step 2:

- **Vouching.** Some or all voters' folders are moved. Half are started first, so that they retire their IDs. Nothing may be lost.
- **Forced recovery.** One folder, usually stale, is recovered and the rest are emptied. The truth is cut back to where that folder agrees with it, which must include all that it knew to be committed. The cluster then regrows through a second storm.

Those commands use the process's own randomness, so these seeds run one at a time. The recovery's storms change no keys or members, since the checks cannot unlearn them.

## Decisions

| Question | Choice | Why not the other way |
| --- | --- | --- |
| How does a sync take time? | Each job is a coroutine that stands still inside `Sync`. The bytes become durable when it resumes. | A job that runs at once is durable before anything can go wrong. `testing/synctest` does not fix the order of goroutines. |
| What is durable? | Each payload carries a serial number, and the disk wrapper notes which machines have synced it. A vote is checked against a copy of the disk with unsynced appends cut off. | Waiting for a power loss at the right moment catches an early acknowledgement rarely. This catches it in nine seeds out of ten. |
| What is the backlog? | Hindsight: a write that did commit counts from its acceptance until a majority had synced it. On the wire, each session's writes without a receipt must also fit its ceiling. | The validators' own counts are what is under test. |
| How much may be destroyed? | Only while a majority of the seats are whole, and each has the current roster on disk. | A voter that has not heard of a swap still needs the old majority. |

## What is left out

A rollback with no local trace runs under its old Raft ID. It fails the run if it speaks despite a peer's newer note, or backs a short log while a holder is in reach.
Only when it is about to break a promise that it forgot, with neither in reach, is the message dropped and the folder turned into a restore that shows.
In seeds 1 to 20,000 a validator started 13,914 times on such a folder, and **605 cases were left out**. One kind of fault exists to provoke this, by pairing the rollback with a power loss on every machine.

Other limits:
- The log store holds two locks across syncs, so repairs and trims run between the log writer's jobs and take no time. Index and checkpoint work overlaps the writer. A read job runs in one piece.
- Logs stay small, so the limits of 16 MiB and more on memory are never reached, nor a second page of gateways.
- Backups and restores are not simulated.
- In step 3 only one validator is cut off in part. With two, another majority may be as healthy, and no leader can serve both.

## Results

Seeds 1 to 20,000 pass with every fix below. The counts are from an earlier run, at commit b8d8a59, which passed in 4 min 2 s on 10 cores of a shared AMD EPYC machine. They cover 41 simulated hours, 429,531 faults and commands, 5.0 million acknowledged writes,
1.2 million linearizable reads, 29,853 retired Raft IDs, 7,675 transfers, 1,997 repairs and 11,353 handovers.

## Bugs found

None in this first table gave a wrong answer. Each left something stuck.

| Bug | Fix | Held by |
| --- | --- | --- |
| A follower held the start of the leader's log, but its acknowledgements had been lost before a trim. It was never sent another entry. | It announces the later of the two starts. | `TestAFollowerUnheardThroughATrimCatchesUp` |
| A voter's own folder came back after a learner was added in its place. The learner stayed in the roster. | Drop the learner. | `TestALearnerIsDroppedWhenItsVoterReturns` |
| A voter cut off from the leader alone refused writes for as long as the cut lasted. | Hand over to a peer with more steady links. | `TestAVoterCutOffFromTheLeaderAloneIsServed` |
| The election backoff doubled a wait that held the stalled sync delay. A healed majority could wait three minutes. | Double only the timeout. The longest wait is now about 25 s. | `TestElectionsResumeAfterALongStall` |
| In an idle cluster, one stall marked a disk as slow for ever, so its validator could not take over. | Time a slow disk again each second. | `TestADiskThatOnceStalledMayLeadAgain` |
| Peers that could not yet trim a segment had no sealed IDs to mend a damaged run. Asking for them starved the repair of entries. | Seal through the trim point, and take turns. | `TestPeersThatCannotYetTrimMendSealedIDs`, `TestIDsThatNoPeerCanGiveHoldUpNoRepair` |
| A leader with a damaged index run, and a full or hung disk, refused every write that needed a lookup, and stayed. | Hand over once lookups have failed for 2 s. A first fix looked only at a full disk. | `TestALeaderThatCannotLookUpIDsHandsOver` |
| A stranded voter had a longer timeout than the leader, so its dead links lasted long enough to count as steady. | A pulse says whether its sender hears both lanes. | `TestAStrandedVoterWithALongTimeoutIsServed` |
| A validator that had rejoined after a move kept its old ID on disk for up to 2 s. A vouch then cost it its vote. | Save at once. The gap is now one sync. | `TestALateVouchLeavesARejoinedVoterAlone` |

The fourth to the seventh each showed in one or two seeds out of tens of thousands, so more of their kind may remain.

### Found by reading

Random seeds had missed these. Each came from reading the code against the Raft library's, and has a test that failed before the fix.

| Bug | Fix | Held by |
| --- | --- | --- |
| A follower asked for a read index again after 100 ms plus its own round trips, and dropped the earlier answer. Under a leader 80 ms away it served no default read. Every simulated path had had the same latency. | Number the requests. An answer serves all who were waiting when its request left. | `TestReadsPassUnderADistantLeader` |
| A leader committed a change of members, told only voters with shorter logs, and died. The longest log belonged to one that took itself for a learner, or still needed a removed voter. Nobody could win. | Without a leader, take the commit from a peer's pulse. | `TestAChangeOfMembersOutlivesItsLeader` |
| Replay stopped at a full ID index, and Raft began before a change of members that a later one proved committed. An election under members two changes old could have lost writes. | Wait for the index. | `TestReplayAppliesAChangeOfMembersThatALaterOneProves`, in `internal/protocol/node` |
| The wait for the best log in reach began anew with each link, so one that flapped held off elections for ever. | Add up the time in reach. | `TestAFlappingLinkDoesNotHoldOffAnElection` |
| A validator that was being removed never took over, even as the only link to a voter. | It is the last choice. It hands back only to a peer that is as well linked, or can complete the removal. | `TestAVoterReachedOnlyThroughALeavingOneIsServed`, `TestALeavingLeaderGoesThoughItIsBestLinked` |

Raft has no call that raises the commit index. A made-up heartbeat would do it, but would also name a leader and draw an answer. So the replica is started again from a saved index, by the path that every restart takes.

### Found by a change of timing

One more background job gave every seed a new schedule. Running 40,000 of them, and 2,000 forced recoveries, then showed three faults that the same seed numbers had passed over before. Each has a test that failed before its fix.

| Bug | Fix | Held by |
| --- | --- | --- |
| Status showed a replaced voter as current before any disk held the commit that ended the joint configuration. A power cut and a second lost disk of three then stopped the cluster, in 7 of 12 scripted runs. | A pulse says whether the seat is saved, and status waits for that. It also names the stall. | `TestACurrentVoterKeepsItsVoteThroughAPowerCut`, `TestStatusNamesAChangeOfMembersThatLostItsMajority` |
| A leader whose disk stalled during a promotion handed over to the new voter, again and again. Its own Raft took that for a learner, and ignored it. One seed in 20,000. | Choose among the voters that it has applied. | `TestAStalledLeaderHandsOverToAVoterThatItKnows` |
| A founder that was rolled back to when it was the only voter elected itself. Once warned, it rejoined with the entries that it had committed alone, and its state differed from the others' unnoticed. | A sole voter waits 300 ms for notes, and stops for good on a warning. | `TestARolledBackFounderWaitsForItsPeers`; `TestASoleVoterThatWasRolledBackStopsForGood`, in `internal/protocol/node` |

The first was taken at first for a fault of the check alone, and answered with a caveat in the manual. The check was wrong too, but a second reading showed that an operator who followed the status could reach the same state.
Counting that commit from the two survivors' logs was considered and rejected: a majority of the old voters may have elected a leader that lacks it.

The third cannot be closed. A founder with no peer in reach looks just like one that has been recovered a moment ago, which must serve. If it is also restarted while alone, its counter passes the peers' notes.
Stopping on any peer that claims to vote would catch that, but would also stop a healthy founder that met a removed validator. [The manual](../docs/guarantees.md#lost-and-old-disks) states the limit.

### A split vote after a hung disk

Leaving out some empty appends and ticking 2 ms earlier made `TestVotersThatBecomeFitDoNotSplitTheVote` fail. A voter that had just become fit and one that had waited two turns asked for pre-votes 0.2 ms apart. Raft grants any number of those, so both won, and they split the vote.
The wait after a new term holds three sync delays, and the disks had just hung for 2 s. So a healthy majority had no leader for over 4.4 s.

Moving the fit voter's start to 2.5 or 2.75 turns failed within a few seeds, even without the change of timing. Each voter counts from its own clock and its own view, so any offset can meet another. Two rules in `consensus/rivals.go` mend it instead.

- **Stand aside.** For a turn after a better-placed voter has asked, a voter leaves its own pre-votes uncounted. The order is the log and then the name, which both see alike. It holds for one timeout, since the better voter may be unable to win.
- **Retry a lost vote.** Once every voter in reach has answered and one has refused, no disk is being waited for. The candidate tries again after two to three turns.

These are the failures in 40 seeds, with that change of timing applied.

| Rules | `TestVotersThatBecomeFitDoNotSplitTheVote` | `TestOfTwoVotersThatAskTogetherOneGoesOn` | `TestASplitVoteIsSoonRetried` |
| --- | --- | --- | --- |
| Neither | 7 | 40 | 40 |
| Stand aside | 0 | 0 | 40 |
| Retry, as first built | 7 | 40 | 3 |
| Both, as first built | 0 | 0 | 3 |
| Both | 0 | 0 | 0 |

The retry first had no jitter, and left the order expired. Both losers learn of the loss together, so they could split the vote again. A lost vote now renews the order, and the last two tests passed 300 seeds.
A vote can still split when rivals have asked for over a timeout, or win before they hear each other. That costs a retry. If a voter in reach does not answer, the long wait still applies.

### Wrong checks

The checks were wrong eight times:
- Three times the undetectable rollback was drawn too narrowly. It also covers a forgotten vote, a leader's own copy of an entry, and a sole voter, which needs no message to be elected.
- Unsynced bytes in a renamed segment passed for durable. Unsynced names, and the bytes of a killed process, still do.
- A true `retired_key` was called wrong while the ledger lagged behind a validator with a damaged log.
- A flipped byte was blamed only on the Raft IDs that existed when it was flipped.
- A mended byte counted as damaged again when a new checkpoint happened to hold the same value.
- A power loss could land just after the majority was chosen.

Once IDs could be forgotten, the check of service was wrong too, in one seed of 10,000 (3880, at commit 5c7cbe0). It sends one write through each healthy validator, all from one gateway, and resent each under its first ID.
One validator lost its leader for 3 s with its write in hand. The other two writes had later IDs. They committed, and a retention of 1 s had them forgotten. The first was then `too_old`, which is final and [as documented](../docs/ids.md#the-horizon), and the check resent it for 60 s.
Now such a write gets a new ID, but only if it has not committed and a later one of the same check is behind the horizon. Any other `too_old` still fails the run, and the 60 s do not start again. `TestAVoterIsServedAfterItsWriteBecameTooOld` fails with the old check.
Random IDs would also have passed, but would no longer show that a new UUIDv7 commits after the heal.

The check of the bound was wrong in one of 10,000 restores (seed 9744, at the same commit). It allows an old bound for 2 s after a validator last held it, since [a lower one holds only once it is confirmed](../docs/guarantees.md). But it looked at the validators only when a request came.
In that seed the bound fell from 50 to 5 before the first request, which came 15 ms later and met a grant of the old bound. The check now also notes a bound as held when the log replaces it. `TestABoundLoweredInAnIdleClusterHoldsOnceItsGrantsAreGone` holds both the start and the end of those 2 s.

## Planted bugs

Each was planted alone in a copy of the tree, and the quick set was run. "Seeds" is how many of its 100 failed.

| Bug | Seeds | Check | Also caught by |
| --- | --- | --- | --- |
| The writer confirms before its sync | 100 | Vote or write not durable | twelve schedules |
| A follower acknowledges before its sync | 91 | Position durable on too few disks | twelve schedules |
| Voting before the term is durable | 100 | Vote not on disk | twelve schedules |
| Requesting votes before the term is durable | 100 | Vote not on disk | twelve schedules |
| Freeing credit on a timeout | 0 | Writes without a receipt pass the ceiling | `TestTimeoutsFreeNoCredit` |
| A new session forgets what the last one left | 1 | The bound, in hindsight | `TestLostSessionsFreeNoCredit` |
| A conflict keeps its credit | 38 | The backlog does not drain | `TestTimeoutsFreeNoCredit` |
| Skipping the pending-ID check | 90 | One ID at two positions | two schedules |
| A duplicate's receipt goes before the commit | 68 | Position durable on too few disks | two schedules |
| Sessions open before the leader's first entry is applied | 82 | A validator stops on a gap in positions | one schedule |
| A forwarded write is refused when its session dies | 77 | A refused write commits | one schedule |
| An ingress resends a batch | 61 | Forwarded more often than accepted | two schedules |
| A retired key works until the command is applied | 7 | Key retired earlier in the log | |
| A read without a read index | 96 | Stale read | `TestAWokenLeaderServesNoStaleRead` |
| A leader reads without asking a majority | 3 | Stale read | `TestAWokenLeaderServesNoStaleRead` |
| Reusing a wiped node's ID | 24 | An ID returns below its announced counter | `TestAForgetfulVoterMakesNoMajority` |
| Ignoring a restore into an empty folder | 23 | An ID returns below its announced counter | `TestAForgetfulVoterMakesNoMajority` |
| Ignoring peers' notes | 20 | Speaks despite a newer note | |
| Not waiting for the best log in reach | 1 | Backs a short log | `TestARolledBackVoterWaitsForTheBestLog` |
| Trimming before the IDs are sealed | 24 | No service after the heal | |

Two were missed at first. Credit freed on a timeout let in writes that were dropped later, so hindsight never counted them; that led to the check on the wire.
Forgetting a lost session's writes needs sessions to die while commits stall, which now has its own schedule. Undoing any of the fixes above fails its named test.
