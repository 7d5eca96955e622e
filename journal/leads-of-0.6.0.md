# Leads that have no script yet

These were seen once, or only read in the code, while the fixes of 0.6.0 were made and tested. [The list of known issues](../docs/known-issues.md) has the bugs that were reproduced.

## Validators

- A marker that 0.5.0 wrote names no folder, so a stale one should still condemn a current folder.
- A full follower learns a new horizon only with a newer trim. Hung reads stop upkeep, and so a trim's answer.
- Two more bytes in a validator's saved identity made `TestOnEquallySlowDisksTheLeaderStays` blame a healthy disk in its first seed, though 120 seeds pass without them. `TestOnSlowDisksALeaderWhoseDiskHangsHandsOverAtTheFirstAttempt` exceeds its 7 s in some further seeds.
- A restore at the same addresses, with a certificate from before its name's return, should stall with no word of that certificate.
- A forked validator with only its `log-*` files deleted may keep its sealed IDs. Lookups have no end while reads hang.
- Saved reports of outboxes name no epoch, so after a recovery they might hide undone transfers.
- After a replacement that leaves `regions` unedited, a restore at new addresses should be refused.
- The reserve can turn a file that has a hard link into live data.
- Nothing enforces the README's 15 validators, and the real limit is 32 members. That showed no harm: 18 voters went on without eight of them, and then had equal logs.
- Seed 78005627 of `TestSeeds`, at `9a2bc0cc`, elects no leader in 60 s, and loses nothing. Both voters have rebooted, and their `peers` still list three removed validators, so they wait as [the guarantees](../docs/guarantees.md#lost-and-old-disks) say, and name the cure. The simulation's operator never edits `peers` after a removal. Once it did so in that seed, commits resumed in 0.2 s. The simulation has yet to learn that step.
- Seed 79001362, at `07d1706d`, commits nothing for 60 s, through a fault of the simulation. Its check of reads by time scans the log many times in one instant, which there queues 54 to 65 s of cold reads on every simulated drive, ahead of the next sync. The check should not be charged to the drives.

## Overload

- In one run on five very slow disks, outboxes still had no final answers 55 s after the last fault. It ended before its record was checked.
- A rush that is limited by cores, or that flickers, may get live readers paced as replays.
- A cut gRPC message gets gRPC's own status. `hideLaterCommits` answers `unknown` with no hint.
- Eight Go workers on one line of 128 kbit/s applied nothing in 100 s.
- A flooder got 1.45 to 1.8 times the share of a test program's obedient gateways, where the manual says about 1.5. Gateways with writes of 16 KB once got 2.3 shares.
- With syncs of 0.5 ms, the wait in one rush was 50 to 63 ms, where the manual says 30. A gRPC tail was once silent for 6.6 s after a power cut.
- Replays at a lagging follower can still use up a gateway's share there. With `--remember-ids 0` and several outboxes for a gateway, a rush may remake more tombstones than before.
- With a quick leader and followers whose syncs take 250 ms, the rate sometimes fell to a third. Four refusals once took 1.6 s at a validator that was being removed.
- A validator with no free descriptors should close a connection that has lingered for two seconds after a large write. Three answers of 400 at an edge, under pauses and a mix of TLS and plain validators, were not traced.

## Archives and backups

- A second backup that retention does not follow can meet a false gap.
- Damage that only a reader meets does not reach the status, and a backup remembers only one object that it cannot mend.
- A volume that hangs in a sync reports no problem. After 64 abandoned calls, a remounted path may stay blocked until a restart.
- With downloads of 2 s, a large trim started over in one run of three, and was unfinished after 275 s in the others.
- `--gone` cannot see an idle old cluster.
- An old object that takes over 30 s to start should hold retention for good. A vouch at a lagging voter gives no warning if the winner cannot read the archive.
- A long trim may delay other commands by 2 s at each step.
- A stalled newest manifest once held uploads for over 99 s, while the status showed no problem. An uploader that stays on a former volume after a remount should keep its old witnesses.
- At level 4, a private archive may still confirm a revocation. An edge's gRPC lookups do not seem to move on after `repairing`. `weir trim` exits with 3 after 15 s even while it makes steps.

## Clients and outboxes

- In one run under random faults, 152 callers had no final answer 40 s after the load. That was a slow drain and no stall: about 14,000 records were owed, and they committed at 190 to 790 a second, ending some 45 s after the load. Two things in it are untraced. Almost nothing committed for the first seven seconds or more. And in the rush's last 20 s the two outboxes added only seven records, while the other gateways averaged about 160 each. Their share may have gone on duplicates and conflicts.
- Below level 5, a 410 for a name from before an upgrade can lack its void, if the records are trimmed, or old and new outboxes overlapped.
- A brief restart begins an outbox's turn for voids again. If a folder has paid out of order and is then started as ordered, its payments wait behind an unpaid transfer after a restore, and the void of a `too_old` name can overtake them.
- An outbox that wakes on a folder without locks can remove a needless file that it had listed before, which stops its successor once.
- One dead address keeps a writer from following a restore that was given up.
- A fine time gets a final 400 at an upgraded outbox, while a replica of 0.5.0 can still pay it.
- If the token's group may read it, and the outbox cannot see the caller's processes, it admits the caller as 0.5.0 did. No test covers that.
- An outbox that has run out of descriptors should take a caller's processes for hidden, and so admit any user who has a token that its group may read.
- One row that has been `too_old` or `lost` for six hours should end the sparing of a backlog, for a gateway with two outboxes.

## Consumers and Kafka

- Giving up a restore from a backup that predates two earlier restores may go unnoticed, since hosts compare counts of restores.
- With 100 replaying Kafka clients on one line of 20 Mbit/s, a group of 256 partitions waited 23 to over 40 s, against 5 s without them. Groups with full metadata on 1,024 partitions should add about 300 KB a second each to the log.

## Tests

[The list of changed tests](changed-tests-of-0.6.0.md) names those that should be stricter. By a later reading, also by a model that had not made the changes, the probe for forgotten IDs in `TestGatewaysAndForgottenIDsPassBetweenReleases` is slightly looser for a good reason, and `TestAlertsForAPeerThatNeverJoined` is stricter.

## Seen while the last fixes of 0.7.0 were tested

- Twice, a resend to the same validator got `refused` with `catching_up`, and the first attempt committed. That attempt was probably still waiting in `findAfresh`, where nothing holds it yet.
- In a hard rush on syncs of 8 ms, 97 of 1,500 verdicts of a deadline came late, on crowded cores.
- After restores under load, outboxes that hold each other's repeats reported a reversed order, though both were running.
- A cursor of snapshots may pass after a restore of a backup from before the growth. `--gone` misses an idle cluster that has left the archive's location, or has no upload in its present epoch.
- After a move's own epoch, `vouch --after` may do nothing, and so suspend no keys.
- A program that reads one record of `weir tail --consumer`, signals the tail and waits for it, hangs until it closes the pipe or signals again.
- An ordered repeat with many legs may stall under `lookups_busy`. `NeverLate` may miss a deadline that is set again after a restore.
