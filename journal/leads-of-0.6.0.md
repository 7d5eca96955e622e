# Leads that have no script yet

These were seen once, or only read in the code, while the fixes of 0.6.0 were made and tested. [The README](../README.md#known-issues) has the bugs that were reproduced.

## Validators

- A marker that 0.5.0 wrote names no folder, so a stale one should still condemn a current folder.
- A full follower learns a new horizon only with a newer trim. Hung reads stop upkeep, and so a trim's answer.
- Two more bytes in a validator's saved identity made `TestOnEquallySlowDisksTheLeaderStays` blame a healthy disk in its first seed, though 120 seeds pass without them. `TestOnSlowDisksALeaderWhoseDiskHangsHandsOverAtTheFirstAttempt` exceeds its 7 s in some further seeds.
- No election waits for replicas, so snapshots from before two of them got votes should pass for the whole cluster.
- A restore at the same addresses, with a certificate from before its name's return, should stall with no word of that certificate.
- A forked validator with only its `log-*` files deleted may keep its sealed IDs. Lookups have no end while reads hang. `weir validator add` takes more than 15 voters.
- Saved reports of outboxes name no epoch, so after a recovery they might hide undone transfers.

## Overload

- In one run on five very slow disks, outboxes still had no final answers 55 s after the last fault. It ended before its record was checked.
- A rush that is limited by cores, or that flickers, may get live readers paced as replays. The script for replays does not check that they make progress.
- A cut gRPC message gets gRPC's own status. `hideLaterCommits` answers `unknown` with no hint.
- Eight Go workers on one line of 128 kbit/s applied nothing in 100 s.

## Archives and backups

- A trim that is sent through the API goes in one step, and so can rely on an old reading of the archive. `weir verify` passes over `times-*`. A second backup that retention does not follow can meet a false gap.
- A trim of over 128 MiB of records that the index of times has not reached should still break ranges.
- Damage that only a reader meets does not reach the status, and a backup remembers only one object that it cannot mend.
- A volume that hangs in a sync reports no problem. After 64 abandoned calls, a remounted path may stay blocked until a restart.
- With downloads of 2 s, a large trim started over in one run of three, and was unfinished after 275 s in the others.
- A restored cluster with suspended keys dates its archive as current, which could mislead a second restore. A second restore from one backup once moved the archive's start from 1 to 1,552.
- `--gone` cannot see an idle old cluster.
- `5babafa9` mended a fault in the mend of an object that spans the trim point, and has had no independent test.

## Clients and outboxes

- Below level 5, a 410 for a name from before an upgrade can lack its void, if the records are trimmed, or old and new outboxes overlapped. An untrue `--old-outboxes-stopped` can still get a prompt repeat paid twice.
- A brief restart begins an outbox's turn for voids again. Payments behind a transfer that was skipped as too large, or revived, wait with it after a restore, so the void of a `too_old` name can overtake them.
- An outbox that wakes on a folder without locks can remove a needless file that it had listed before, which stops its successor once.
- One balancer that leads to two live clusters may move a writer back to the old epoch. One dead address keeps a writer from following a restore that was given up.
- A lookup prints `(trimmed)` whenever it meets a validator that lacks the archive's key.
- A resting TLS connection took 34 KiB, where the manual says 10.
- Plain text inside a UTF-16 file can pass `weir write` if it has bare line feeds.
- A fine time gets a final 400 at an upgraded outbox, while a replica of 0.5.0 can still pay it.
- `DeriveID` cuts a fine time in silence.

## Consumers and Kafka

- A cursor of another sharding is refused only if the consumer was made again under the same name. A gateway that is registered again after a restore can change shards.
- A TypeScript worker whose `apply` slows down suddenly can repeat records once.
- A Kafka answer has one write deadline of 30 s, so a thin line may never get a backlog.

## Tests

[The list of changed tests](changed-tests-of-0.6.0.md) names those that should be stricter. By a later reading, also by a model that had not made the changes, the probe for forgotten IDs in `TestGatewaysAndForgottenIDsPassBetweenReleases` is slightly looser for a good reason, and `TestAlertsForAPeerThatNeverJoined` is stricter.

- TypeScript has no unit test of a tail that resumes from the default start.
