# No disk is believed without proof

[A later entry](which-disks-count.md) replaces what this one says of the model, of a voter that cannot read its folder back, and of where `trust_own_disk` may be used.

**The problem.** A voter that started on a snapshot of its disk could erase acknowledged writes. Four scripts showed that on real processes: a rollback while the other holder was down, a snapshot of a sole voter, a vouch for old copies, and a forgotten election. Peers' notes, waits at each start and a random leap of terms each caught some rollbacks. None could catch all, since a bare majority with a snapshot in it holds the same bytes as one that has only restarted.

**The missing input** is something that a kill keeps and a snapshot of a disk cannot hold. That is a marker in tmpfs. The kernel's boot ID would not do, since a volume can be rolled back with no reboot.

## Options

| Option | Why not |
| --- | --- |
| Allow for one snapshot only | Two lose writes, and one or three voters gain nothing. |
| Acknowledge on a majority plus one while all are healthy | The lost writes committed while a voter was down. |
| An outside witness | It is one more voter to run. |
| Treat every restart as unproved | Any five of nine could no longer serve after all are killed. |
| **Unproved unless a marker matches** | Chosen. It costs only time, and only after reboots of more than a minority. |

The marker is mapped into memory, so a sync pays one atomic store for it and no system call. The start and its admission live in the folder, which the marker covers, so a kill in the midst of a proof loses none of it. A runtime folder that is not tmpfs is refused. macOS has none, so there the folder is named for the boot. That code has been compiled and not run.

## What it costs, and `trust_own_disk`

These are milliseconds from a restart until a write commits: medians of 41 seeds of `TestWhatARestartCosts`, in simulated time, with syncs of 4 ms and round trips of 1 ms. "Before" is the same test on release 0.4.0. The simulation leaves out that release's wait of up to 4 s for links.

| Voters | Who restarts | Kill, before | Kill | Reboot, before | Reboot | Reboot, trusting |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | It | 455 | 140 | 455 | waits | 155 |
| 3 | A follower | 10 | 15 | 15 | 10 | 10 |
| 3 | The leader | 45 | 45 | 105 | 120 | 105 |
| 3 | All | 165 | 140 | 170 | 165 | 155 |
| 3 | All, and two return | 560 | 140 | 550 | waits | 160 |
| 9 | A follower | 10 | 10 | 10 | 10 | 10 |
| 9 | The leader | 40 | 50 | 100 | 105 | 100 |
| 9 | Four, with the leader | 40 | 50 | 210 | 155 | 155 |
| 9 | All | 185 | 140 | 190 | 200 | 155 |
| 9 | All, and five return | 660 | 160 | 720 | waits | 165 |

The test looks every 5 ms. A rebooted leader of three itself takes writes again after 175 ms, where it took 105, since it needs one more commit.

The table hides one cost. After a power cut to all, the slowest replay of any voter now sets the time, and not that of the fastest majority.

`trust_own_disk` gives the last column, and with it one snapshot can lose writes as before, with no peer's note to catch it. It is off, since a default must be safe. It still believes a marker that contradicts the folder.

## The model

`test/model` searches every state of an abstract cluster. Leaving out any of these clauses loses a write, and each has a directed case in the simulation that fails without it.

| Clause | Without it |
| --- | --- |
| An unproved voter acknowledges nothing | It helps a deposed leader to commit. |
| It is admitted by a new entry, and not a read index | A forgotten vote later completes an election. |
| It does not stand in an ordinary election | It counts its own copy. |
| A unanimous campaign names the starts first | Votes from before and after a rollback count together. |
| Its winner admits only those | A later start follows a deposed leader. |
| A later start in the log voids a marker | A former host votes with its old volume. |
| A vote in a unanimous election costs the proof | A voter that misses the first entry believes that former host. |

The last is new. We had thought that the entry alone voided a former host's marker, but after a unanimous election it may commit on the moved voter's own word.

With all of them, these searches ended with no violation:

| Members | Terms | Entries | Reboots | States, in millions |
| --- | --- | --- | --- | --- |
| `abc` | 3 | 3 | 2 | 6.5 |
| `abc`, with `-former-hosts` | 3 | 3 | 2 | 7.6 |
| `abc`, with `-snapshots` | 3 | 3 | 1 | 0.8 |
| `abcd,abc` | 2 | 3 | 1 | 6.4 |
| `abcde` | 2 | 2 | 2 | 12.6 |
| `abc,abcd` | 2 | 3 | 2 | 43.1 |
| `abc,abcd` | 3 | 3 | 1 | 99.0 |
| `abc,abc+abd,abd` | 2 | 4 | 1 | 140.6 |
| `abc,abcd,abd` | 2 | 4 | 1 | 135.4 |

The model has no epochs, learners or damaged entries. The simulation has those.

## Limits

- **A majority of a former configuration.** If three have grown to nine, and those three go back together, their disks and all that they hear from one another are those of a cluster of three after a power cut. That must go on unaided. So they do too, unless a later member is in reach. `-without every-minority` shows the like in the model.
- **A resumed snapshot of memory** has the same inputs as a pause.
- **A vouch suspends no keys and drops no tokens,** unlike a forced recovery. It loses something only if a running voter is on an old disk, and a sole voter needs one after each reboot. A revocation can be among what is lost, so the runbook says to repeat it.
- **Below level 4** the admitting entry is empty, so it voids no former host's marker, and no epoch can begin in the log.
- **A folder of release 0.4.0** is unproved. To trust it would be to trust every snapshot from before the upgrade. Under a leader of that release it rejoins under a new ID. The longest gap in a rolling upgrade was 0.26 s with five overloaded voters, and under 0.1 s with three or nine lightly loaded ones, on a shared machine.

## What went wrong on the way

- **The leap of terms could not go wholly.** When an operator goes on without a voter, that voter may hold entries of a term that the rest have forgotten, and their next election would use it again. Only such an election now skips terms. The epoch also records where it began, so that the voter's lost writes show after a trim.
- **The epoch must be in the term's first entry.** As the second, the first could override the absent voter's log and the leader then die.
- **A wiped voter must count as present,** or one lost disk and a power cut would need an operator. So must one that cannot read its folder back, which a random seed found. Our first timer for that fired before the first tick, so a healthy voter was excused and a term was won twice. A directed case caught it.
- **A marker that contradicted its folder only made it unproved.** So a majority that went back beside their markers elected a leader, and lost writes in the same epoch. Such a folder now counts as lost data. A flag in the folder outlasts a reboot. A third word in the marker outlasts a second snapshot, and lets the original folder undo the rollback. We compare counters and not runs, or a volume that returns from another host would count as lost.
- **A leader kept two lists of starts,** and did nothing for an elected one that came back after a later one. One seed in 2,500 hung on that. Now there is one list.
- **A rolled-back voter often cannot keep its Raft ID,** since the library never lowers what a follower has acknowledged. It then retires the ID, but only after it has been admitted.
- **A leader with a damaged entry could not get it mended,** since its followers could not learn that their copies had committed. One seed in 4,000 hung on that. A peer now gives any entry for a repair, which checks the index and term.
- **An outgoing Raft ID stood without being on its own roll,** when its folder came back during a swap, and panicked on winning. One seed in 10,000 found that.
- **A voter with a hung disk granted pre-votes,** so near voters began term after term, and a far one with the best log never had its turn. One more seed found that. A disk that has stalled for 5 s now grants none to a candidate whose disk works.

With these fixes, seeds 400,001 to 410,000 of `TestSeeds` passed. They held 8,104 rollbacks with no trace in the folder, 3,958 during a change of members, and 20,585 unanimous elections. One earlier seed, on the slowest disk, was still catching up after the 60 s that healing may take, and no fix is known to cure that.
