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
A validator now ages a file from its commit, if it saw that come after the file was closed. It keeps this in memory, since storing it needs a second date for each file. So a gap remains: a record that waits uncommitted for long, then a restart of its holders, and then a removal, all within one retention.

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

## What still fails

At `49cc619`, 10,000 seeds of each kind broke no check of safety. One of each missed the 60 s for recovery: 3336 of `TestSeeds`, and 792 of the restore.
Both have the slowest disk, of 21.6 KB/s, and the smallest index span, of 32 IDs. There each flush writes a page of 4 KiB for 32 IDs, so indexing costs about as much as the log itself. The disks are busy throughout.

- In 3336 the index on disk reached position 318 of 4,070 when the validators restarted. They read for 27 s, and were still indexing at the limit. Credit stops for a validator that is behind in applying only at 64 MiB, however slow its disk.
- In 792 the leader read the whole log for 21 s, the others then wrote it for 21 s, and were still indexing at the limit. A log under 2 MiB goes in one piece, so these steps do not overlap.

Writing all the waiting tables in one flush would shorten both. It has not been tried.
