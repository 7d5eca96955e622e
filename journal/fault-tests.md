# Fault tests on real processes

## The problem

The failures that matter happen under overload, and the tests must run on two cores. A script of timed faults is also a poor judge: on a busy host the fault lands before the state that it was meant to hit.

## What was chosen

- **Slow the disk, not the load.** At 0.5 MiB/s and 500-byte writes the cluster commits under 1,000 a second, so month-end is 2,250 requests a second.
- **Wait for states, not times.** The tests drive the bench's generator and checker directly, and strike once a count of acknowledgements or a status is reached. Only the test with proxies runs a whole scenario.
- **One attempt a request.** The client package retries and moves on, which would hide the answer that is being judged.
- **A linearizability model whose state is one number.** The log only grows, so each state is a prefix of the log as read at the end. That also settles every write left in doubt, and spares Porcupine a branch for each. A history of 15,857 operations, with 454 writes in doubt, was checked this way.

Keeping appends from a majority while elections succeed cannot be sustained: peers drop a link whose data connection is silent for 1.2 s. Two validators pass the lead back and forth in that time, 16 or 17 terms in a row, and the test repeats it.

## What they found

| Test | Fault in the product | Fix |
| --- | --- | --- |
| Four wiped, then four others killed | The status showed nine current voters during the last joint configuration, in which the old ID still counts as a failed voter. The cluster stopped | A voter is shown only after the swap, and is current only once it has applied that |
| A majority's disks full | The leader handed over to a validator with room, which the full ones could not elect | A stalled leader hands over only if the median disk is four times faster |
| Tenfold flood; a dead leader | On equal disks, one peer's short sync made the leader's look stalled | The same, and a reported delay falls no faster than time passes |
| Five leader changes | A validator that had just restarted handed the lead straight back | The wait for steady links counts from the start of its term as leader |
| Shared proxies | One flooder cost the others 3% to 9% of their writes. The first window was 12 times too large for the disk, and an ingress's share was a few writes | The window shrinks to twice the rate on a busy disk, and the lightest gateways always meet 12 KB of credit. The loss is under 0.2% |

An overdraft of 8 KB on top of the credit did as well as that floor, but raised the p99 of a simulated tenfold flood from 87 to 115 ms. The floor raised it to 99.

Still open: when 300 gateways flood with 4 KB writes, the fair rate swings, and one second in eight or nine commits about half the usual number.

## Whether they can fail

| Planted bug | Caught by |
| --- | --- |
| A leader reads with no read index | `TestWokenLeaderServesNoStaleRead`, `TestWritesAndDefaultReadsAreLinearizable` |
| The counter is not copied into a file's name | `TestForgetfulValidatorMakesNoMajority`, both restores over old files |
| A conflict does not return its credit | `TestEveryExitReturnsItsCredit` |

The three were planted together, and only the tests named were run against them.

## A flood's checks on a machine of any speed

| Claim | Check | Why not the plain way |
| --- | --- | --- |
| Refusals are immediate | With every disk hung, each of 200 refusals races a write with a stub of a signature, and must win a quarter of the time. They won 94 to 117. With a planted wait of 1 ms they won none | A limit in milliseconds measures the host |
| Memory is flat | Each validator's heap after a forced collection, at its lowest over one cycle of its cache, may grow by 4 MiB plus 100 bytes an ID. It grew by at most 2 MiB while 2.5 GiB was refused | Peak memory moves with the collector. Keeping a quarter of each refused write passed that limit, and fails this one by 11 MiB of growth or more |
| 0.8 of capacity commits | The simulation measures capacity, offers ten times that, and checks every two seconds: 0.88 at worst | Real processes on two cores run short of CPU first, so they are held to it only with `-full` |

Real processes need a while to get there after their disks slow down. The first 5,000 writes measured came at 0.72 to 0.88 of the disk limit, and 60,000 at 0.85.

## A second reading

Seven tests were changed after they had been written, six of them after a failure. Each change was read again, to see whether it hid a fault.

| Change | Verdict |
| --- | --- |
| Sync failure: the error's prefix | The test was wrong. It still wants the validator's name, the cause and no panic |
| Credit exits: a two-way cut before truncation | The test was wrong. A mute leader hears its successor, and truncates before the tail is counted. The same 10,000 writes are truncated, and other tests drain after a one-way cut |
| Proxies: 15 idle seconds first | **It hid a fault.** The wait is gone; see below |
| Flood: syncs of 2 ms in place of 10 | The baseline was wrong, but the disk need not have changed. The 10 ms disk is back, held to 80% of its measured capacity. The 2 ms case stays as a second test |
| Five leader changes: the handover is asked for until the leader agrees | The test was wrong. It named a validator that had restarted moments before, and a leader that declines goes on committing. The 3 s always began at the agreement. The wait for that is bounded only by a minute |
| Disks change at once | The test was wrong. The leader's disk was slowed first, and a leader that alone is slow should hand over |
| Flipped bits: 6 s for a checkpoint in place of 2 | Set-up only. Validators now take turns over 5 s, and no check changed |

**A trim through 410** was expected to leave 401 first, and the test was widened to 401 to 411 when it did not. The test was wrong: it took each request of 20 writes for one entry, and a request that is refused in part is several.
The wider check would have passed a cut inside an entry. The test now reads the entries' ends from the log, and wants the exact position for a cut at one and a cut inside one.

**Checkpoints.** Without the idle seconds, the cluster refused 160 of 600 writes a second at 0.6 of capacity, while it saved 35,000 keys. A page at a time would be too coarse: one page is about 0.4 s of that disk, and the window lasts 0.15 s.
A checkpoint is now written in steps of 8 KB, or a sixteenth of what the log took since the last step, on an eighth of the disk's time. A trim that waits for it ends the pacing. Four runs of four then refused nothing under capacity.
The flooder gets 74 to 92 writes a second in place of 148, as the save is still going on.

**The flood's capacity.** With 10 ms syncs and 4 KB writes, the disk limit is 500 a second. Offered 380, 420, 500, 1,125 and 5,000, the cluster committed 331, 320, 329, 321 and 330. So the old test asked for 400 of a cluster whose capacity is about 330.
At full size the restored test committed 359, against 334 measured. That capacity is only two thirds of the disk limit. Throughput is checked only with `-full`.

**A deaf leader** once took 4.46 s to replace. It has the longest log, so it campaigned first, and the others waited two sync delays for an election that it could not hold. A rush on a slow disk makes that delay long.
That run left no logs, but in the simulation, with syncs of 1 to 2 s, the election began after 3.7 s. A validator that hears no majority now campaigns last, and `TestADeafLeaderDoesNotDelayTheElection` holds that. Six real failovers then took 0.69 to 0.86 s, where 1.1 to 1.8 s had been usual.

**Two failures on a host with a load average of 170 to 220** were not reproduced, and neither test was changed.

- The flood had 57 gateway timeouts. The generator gives that name also to a request that waited 7.5 s in its own queue. With the whole test on one core, all 111,998 timeouts were of that kind, and no request that was sent timed out. That is the likely cause.
- The proxies test refused up to 5 writes a second under capacity. Its window holds about a quarter of a second of that load, so a longer pause of the host must cause refusals. The checkpoint's burst may have had a part. The cause is not confirmed.

**The simulation's checks** were narrowed in these ways:

| Change | Verdict |
| --- | --- |
| A forgotten vote counts as a rollback that cannot be detected | Right, but too wide: it also excused a vote that a peer's term should have prevented. With that guard removed, the quick set passed. `TestAStartingVoterSpendsItsVoteInItsPeersTerm` now fails on it |
| A leader's own entries count among what it forgot | Right. Its copy is part of the majority |
| A flipped byte excuses later Raft IDs while it is on the disk | Right |
| A flipped byte excuses failed reads until the folder is wiped, and is no longer blamed once mended | As strict as before |
| A write's span in the bound starts no later than its proposal | Stricter |
| A validator that is being removed is the last choice for the healthy majority | It stepped around a fault in the product. That is mended, and the change is undone |

## Finer rules

The manual leaves these out. They held at release 0.7.0.

With real processes, a staged power cut drops or tears the unsynced contents of files. Only the simulations also undo their creation, renaming and removal.
