# Backups and forced recovery

## What a backup is

A backup must be incremental, must survive being interrupted, and must carry the IDs of trimmed records, which exist nowhere in the log.

| Option | For | Against |
| --- | --- | --- |
| Copy a validator's files | No protocol | Files end at other places on each validator, so a run cannot fail over. The last file holds uncommitted entries. |
| Export records through the read API | A public format | No commands, and no IDs below the trim point. JSON costs more: comparing 1.1 million records on three validators took 7.4 s of CPU, and backing up a million took 2.0 s. |
| Fetch what a joining validator fetches, into a data folder | One format, one set of checksums, one verifier | The folder could be mistaken for a validator's |

We took the third. A label file answers the objection: `weir serve` refuses any folder that has one. The same label marks an unfinished restore or recovery, which made both safe to interrupt with no further machinery.
A restore is the same copying code with the backup as its source, so it checks every checksum on the way, and skips what the cluster had trimmed.

A run writes records, then IDs, then the checkpoint, and tells the cluster last. Records come first because only they can be trimmed away meanwhile.
A test cuts the power at each of the 170 to 180 disk operations of a first backup, a later one, a restore, a recovery and a vouch.

## The epoch

Clients must be able to tell that positions may have been given out again. Adding one to the folder's epoch fails when one backup is restored twice: both clusters get epoch 2, with different records at the same positions.
A random epoch is distinct, but validators and clients need to know which of two is later. We use the time in milliseconds, and at least the old epoch plus one. It stays exact in a JSON number.
It also settles the case of an operator who recovers on two survivors: the earlier one exits when they meet. The cost is trust in a clock, and `--epoch-above` is the way round a wrong one.

## How a recovery changes the members

One way is to append Raft configuration changes that remove the dead voters. That has to cope with a joint configuration, and with a checkpoint that is ahead of the log, as a joining validator's is.
Instead the recovery appends one empty entry in a new term, and writes a checkpoint at that entry with the new members. Joiners start from a checkpoint and skip the commands before it, so nobody replays the old membership.

It reads the whole log first (0.5 s for 128 MiB), because every other validator will copy that log, and one damaged entry would stop them all with no peer to repair it from.

## What we got wrong at first

- **A vouch came too late.** A validator retires its Raft ID as soon as it starts on a moved folder, and an operator learns of the problem only by starting it. Taking the old ID from the roster would also have worked on a wiped folder, which must never vote again. The validator now remembers an ID that it retired for a move and nothing else.
- **Retention could pass the backup without passing a record.** The backup's own report is a log entry after its last record. A file ending there was trimmed, and the next run found a gap. Retention now stops before a file that ends at the backed-up position.
- **Small backups never closed a file.** The log store starts a new file on the append after the sync that filled the last, and a run that copies little makes no such append. The file grew without bound, and `--prune` freed nothing. A run now closes a full file itself.

## What verify leaves out

Looking an ID up in an unsealed run reads up to 1,024 records, so `weir verify` looks up one record in 256, and checks the structure of every run. Signatures dominate as it is: 89 s of CPU for 1.1 million records.

## A sole voter that is rolled back

A sole voter commits without asking anyone, so a snapshot of its disk starts a second log under the same ID and epoch. Its peers' notes caught that only while its counter was below them. In `TestAForkedSoleVoterIsShownUpByABackupAndByAReplica` it writes alone and is restarted. Before the mend, a replica that held 40 records followed them with 600 of the other log, and `weir backup` did the same and reported success.

Raft takes two entries with one index and term to be the same, and both starts from the snapshot led in the same term. A sole voter now skips up to a million terms at random when it starts again. Every validator compares the last applied entry in a peer's pulse with its own log, and distrusts a peer that differs. A sole voter stops for good, as it also does if the peer is ahead of it. A backup compares the term of its last entry before it copies more. No message or stored format changed. Keeping a list of past runs beside the counter was rejected, since a note can be overwritten or lost and a log cannot.

Three cases remain:

- **Only clients hold the evidence.** They know positions and the epoch, and both logs have the same. A `min_position` beyond the end is refused until the second log has grown that far, but cannot stop the validator, since any reader could send any number. A new epoch at each start would tell them, and would make every restart look like a recovery.
- **The snapshot includes memory.** The validator then goes on in its old term. It is caught only while a peer or a backup is ahead of it.
- **The second log has been trimmed past the peer's last entry,** so there is no term to compare.
