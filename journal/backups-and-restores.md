# Backups that are relied on, and restores that are safe

[Backups and forced recovery](recovery.md) has the first design. These are the faults found in release 0.1.0, and what replaced each part. Nothing here was chosen by speed, and no speed was measured.

## Where an epoch began

Clients knew that the epoch had risen, but not how far to go back. One position for the present epoch is not enough: a reader may have missed two recoveries, or may have read an epoch that the log does not descend from, as when one backup is restored twice.
So the state keeps a chain of (epoch, the epoch it came from, last position kept), and a client walks it back. A broken chain means "unknown", which also covers a recovery made by 0.1.0, with no special value.

## Refusing beside a live cluster

A restored validator with a live one's certificate stopped the whole live cluster, by the rule that protects against two logs.

| Option | Verdict |
| --- | --- |
| Old validators ignore a new epoch while they have a leader | No. After a real recovery, a majority that was only paused would go on as a second log. |
| Ask over HTTP | No. A validator's configuration has neither the others' HTTP addresses nor a token. |
| Make a peer link, and read the pulses | No. A new link replaces that of the live validator whose certificate is used. |
| Refuse if a majority of peer ports accept TLS | No. Empty validators that wait to join would block a real restore. Kept only for validators of 0.1.0, which can say no more. |
| A question on the peer port, chosen in the TLS handshake, answered by a read barrier | Taken. One "yes" proves a working majority, however old the backup's list of members is. |

The drill is a cluster of one with its own CA, and not a mark in the folder. So it needs no new stored format, and no code path that a real validator could take by mistake.
A restore under another CA cannot ask the old cluster. It cannot stop that cluster either.

## Which backup retention follows

| Option | Verdict |
| --- | --- |
| The lowest of all backups | No. A deleted scratch backup would stop retention until somebody removed its name. |
| A backup may raise the position only if it already reached the old one | No. A scratch backup does at its second run. |
| One backup, by a random ID in its label | Not enough. A copy of the folder has the same ID. |
| One backup, by ID and path | Taken. A move then needs `--rely` once, and forgetting that keeps more records, not fewer. |

## Checking as it goes

Reading the whole archive in each run does not scale to 540 GB a day. One cursor with a budget does, but its lap grows with the history, and damage can be mended only while the cluster still holds the record.
So there are two laps, one on each side of the trim point, each at four times the rate of copying.

## Salvage

Ending the log before the damage saves 2 of 83 records when the third is damaged. Starting it after the damage loses all before it. Holes in the log would be a new case for every reader.
Stand-ins are ordinary signed records of a revoked gateway, so every position survives and no other code knows of them.

The log store stops at a missing file, or at a bad frame header in its last file. A backup's entries are never replaced, so a salvage may take any intact frame from any file.
A test removes each file of a backup in turn, and flips nine bits in each. Every record must be restored or named, and the next run must mend the backup.

## What the simulation found

The backup's logic was parted from its HTTP requests so that it could run there. The first 900 seeds found two faults, in nine runs.

- **Eight runs: a trim passed a first backup between its copy and its report.** The backup exited with 0, and could never continue. We had assumed that waiting could start with the first report. A backup now takes its place before it copies.
- **One run: an old folder came back without its checkpoint.** Only the checkpoint said which epoch it was of. The validator took the new epoch's state from a peer, and replayed its own lost writes on top. The fault was in 0.1.0 too.
  Comparing terms at the epoch's first entry would not do, since both epochs can have that term. The identity, which is stored in the log itself, now names the log and the epoch.

After both fixes, 1,000 seeds passed, with 4,673 backups made in storms and 1,901 old folders stopped.

## What is not shared with a validator's transfers

A backup and a joining validator use the same requests, server, assembly of the state, transfer of IDs and repair of entries. Each keeps its own loop over sources.
A validator's runs on events and never gives up. A backup's blocks, and must end with a verdict that weighs all the answers: trimmed everywhere, another log, or a bad token. One loop for both would share a counter and little else.

## The cost of verifying

`weir verify` took about 80 µs of CPU a record, nearly all of it for signatures: 89 s by `time` for 1,100,000 records of 160 bytes, in one run on a busy AMD EPYC.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

For retention, a copied or moved folder counts as another backup. Beside an archive and a retention, the first needs `--rely` if a timer will repeat it, or else `--rely=false`.

| Flag | Use it when |
| --- | --- |
| `--new-addresses`, `--new-members` | The configuration's `peers` have moved, or replace the old members. |
| `--gone v2,v3` | You give one of those, and most old voters do not answer. Name those that are stopped for good. |
| `--all-history` | You want trimmed records back. Retention is turned off. |
| `--accept-too-old` | Some undone writes would get `too_old` when sent again, and you have no later backup. |
| `--confirm-members`, `--confirm-keys` | No member or key has been removed since the time that `weir verify` or a drill prints as `Backup of`. A run that stopped short does not move that time, and a copy from while the keys were suspended has none. |

When the keys are confirmed, a key may come back under a lower version, and its file needs no change.

In a salvage:

- If the last run stopped short, a loss that may hide one of its commands ends the log there.
- Lost positions hold voids of the gateway `weir-lost-EPOCH`.
- A lost write that is sent again commits at the end. **That breaks order, even for ordered writes.**
- If trimmed IDs are lost, every UUIDv7 that may be among them gets `too_old`, whatever its date. So do new ones of the times that are printed as `Barred`, which lie in the future if a gateway dated IDs ahead.
- If the lost IDs may include other kinds, or their times are lost too, a retry could commit twice. That salvage needs `--accept-doubles`.
- If a bar would stop new writes for over ten minutes, the salvage refuses. `--accept-too-old` sets it all the same, for every gateway that the log has. `--accept-doubles` alone leaves that span open, and prints it as `Not barred`.
