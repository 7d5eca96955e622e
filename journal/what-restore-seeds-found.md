# What the restore seeds found

The restore simulation backs up through a storm, and then restores. It played its seeds one after another, so few had been run. Four of them failed. Each had another cause, and only one of those was in the restore.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 7892 | A record was trimmed at the age of 147 ms, with a retention of 1 s | A deposed leader held old entries that never committed. It voted that their positions had expired, and those positions had gone to other records. | A voter speaks only of entries that it has applied. |
| 3316 | A new member never got entry 4 | The leader keeps what it has read for a follower for 2 s, and counted that from the start of the read. A slower read expired as it arrived. | The time counts from the read's end. |
| 2903 | The backup never caught up | A piece of 1 MiB took longer than the timeout, at every validator and in every run. Transfers between validators had the same fault. | The time for a piece doubles once every source has been too slow. |
| 942 | After a restore, the members had not rejoined within 60 s | Nothing was stuck. The restored validator took 30 s to read its log back and index it, and only then could the others begin their own 30 s. | The restore indexes the records as it copies them. |

## Wrong guesses and other options

**Age from the commit.** The first guess for 7892 was that the record had been dated long before it committed. It had waited on a minority of disks for 3 s, but the vote is meant to cover that: a majority must each have held the record for the whole retention.
So that guess was wrong for this seed, and I left age to count from when a majority has the record on disk. Seed 9532 of `TestSeeds` then showed that the vote is not enough. Two of four voters had held a record for 2 s when a third let it commit. The fourth was removed, the two were a majority, and the record went after 780 ms.
A validator now ages a file from its commit, if that came after the file was closed. At first it kept that date only in memory. With a restart before the removal, a record still went after 1.5 s of a retention of 8 s.

| Way to outlast a restart | Why not, or why |
| --- | --- |
| Count every age from the restart | Validators that restart more often than the retention would never trim. |
| Count every age from the last change of voters | Replacing one disk would keep seven years of records for seven more. |
| Store a second date for each file | It needs a new format, and a write for each late commit. |
| **Use the commit index that each file starts with** | Chosen. The first file that was closed after a commit bounds its date, and files of 0.1.0 have that index too. Start-up reads 63 more bytes of a block that it reads anyway. |

Under load nearly every file closes just before its last entries commit, so this bound is one file late. The date in memory stays, so that only a restart costs that much.

**Smaller pieces.** A backup could ask for half as much after a timeout. But pages of gateways and of IDs have their own sizes, and a validator of 0.1.0 would ignore the request. A longer wait serves for all of them. It grows only when a validator that has just answered is late with a piece, so a cluster that is down is still reported as quickly.

**Copying IDs first** lets the restore index in one pass, but it broke the salvage: a failed ordinary restore now left the saved IDs of records that the salvage then lost. An existing test showed that. A salvage now begins with no index.

**Replaying side by side.** The seeds took turns because the operator's commands drew on the process's one source of randomness. Passing in the IDs was not enough, and 3 seeds of 30 still left two different traces, until the log's salt and its clock were passed in too. Both go into checksums, and so change a frame's length by a byte now and then.

## A clone on the new release

The simulation's check of the level had looked at the original machine, whichever process held its place, so clones on a newer release had been left out. Played again with the right check, they showed a fault: a clone that was only linked could raise the level, while the folder that held the vote was on the old release.
The leader now counts a member only when the process in reach holds every Raft ID listed for it.

## A removed validator's certificate

A removed validator could not fetch, open a session or send a command. But its pulses were believed, and `TestARemovedValidatorIsNotBelieved` shows that one pulse could stop a member, make it retire its vote, move its trim point or replace its list of members.

| Option | Why not, or why |
| --- | --- |
| Refuse every name that is not listed | A validator that is behind must trust members that were added meanwhile. |
| Do that only while a majority is in reach | Every restart and every outage would open the gap again. |
| A list of revoked certificates | The cluster never sees the certificate of a validator that is removed while it is down. |
| Close the link | A validator that was removed while down would never learn of it, and would go on serving old records. |
| **Keep the removed names in the state** | Chosen. It needs level 2, since replaying an old log must give the old state. |

A validator goes by its own applied state, and not by a peer's newer list. Until it has applied the removal, the removed validator may be the only one that can tell it that this committed.
One cost remains. A validator that missed the later addition of the same name ignores that peer until another member has told it.
Another is that a removed validator's note can no longer show that a member's folder has gone back in time. Restore seed 3939 reached that case, where no member had the newer note, so the simulation no longer counts such a note as a warning.

## An index that fell behind

At `49cc619`, 10,000 seeds of each kind broke no check of safety. One of each missed the 60 s for recovery: 3336 of `TestSeeds`, and 792 of the restore.
Both have the slowest disk, of 21.6 KB/s, and the smallest index span, of 32 IDs. Each table was flushed by itself, for a page of 4 KiB and several syncs, and each sync waited behind the log's.

- In 3336 the index on disk reached position 318 of 4,070 when the validators restarted. They read for 27 s, and were still indexing at the limit.
- In 792 the leader read the whole log for 21 s, the others then wrote it for 21 s, and were still indexing at the limit.

All the tables that wait are now flushed as one run, so the further the index is behind, the less each ID costs. Any change reshuffles a seed's faults. So this one was tried at `49cc619`, and switched on only from the healing that had failed.

| Seed | Before | After |
| --- | --- | --- |
| 3336 | over 60 s | 50 s, with the lag that the storm had left |
| 792 | over 60 s | 44 s |

The other option was to stop credit while applying is held up. It would not help a rebuild, and it touches every write, so it was not built.
A log of under 2 MiB still goes to a new member in one piece, so the leader's read and the member's write do not overlap.

A power cut on separate machines, with disks capped at 2 MiB/s, showed a like lag. A validator that had been catching up replayed 22 s of log, which took 19 s.
The rig for upkeep gave the same once each sync waited a second: the next checkpoint was due as the last ended, and it goes ahead of the index, which therefore never flushed. The index now gets a step between two checkpoints. In the rig, it had been 20 s behind after 20 s, and now stays within 6 s.

## Two more, from the next 10,000 seeds

| Seed, at `efa022c` | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Restore 6327 | Two new members never got past entry 50 | The leader's entry 51 was damaged, and the others had trimmed it. It could not seal that entry's IDs, so it could never trim, and it had new members start from its own first entry. | A validator fetches the sealed IDs for damage below the trim point. A leader whose damage is not mended within 5 s hands over. |
| `TestSeeds` 8887 | The leader kept a learner listed under its own name | A clone had joined while the leader's folder was away. The leader looked for a returned voter only among its peers. | It counts itself too. |

Either half of the first fix leaves a case. The IDs do not help while the damaged file also holds records that are kept, and a handover leaves the damaged validator's disk to fill. Each has a test that fails without it.

At `65b06b0`, and again at `6c613b5`, seeds 1 to 10,000 of each simulation pass.
