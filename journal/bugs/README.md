# Bugs

Each report says how a bug showed, what caused it and which test guards against it. [The known issues](../../docs/known-issues.md) list those that are open.

`go test ./docs -run IndexOfBugs -update` writes this page. It takes each report's area from the words of its file's name, so search the other areas too.

## Kafka's port

- [A restore that was given up made a Kafka group skip](abandoned-restore-makes-a-kafka-group-skip.md)
- [An added Kafka group was refused, and listed as idle, if no broker had the archive's key](added-kafka-group-is-stopped-if-no-broker-has-the-key.md)
- [Another group's reader let a stale Kafka client undo a move](another-groups-reader-lets-a-stale-kafka-client-undo-a-move.md)
- [Any read token could remove a Kafka group's static member](any-read-token-evicts-a-kafka-member.md)
- [A dead static Kafka member's join fenced its successor](dead-static-kafka-member-fences-its-successor.md)
- [A Kafka member kept its partitions after its token was disallowed](disallowed-kafka-member-keeps-its-partitions.md)
- [Empty batches gave librdkafka "message too large"](empty-batches-stop-librdkafka-with-message-too-large.md)
- [An epoch in an upgrade gave two Kafka offsets](epoch-in-an-upgrade-gives-two-kafka-offsets.md)
- [Failed Kafka fetches used up every reader](failed-kafka-fetches-use-up-every-reader.md)
- [A Kafka group's refused first commit made its consumer after the trim](first-kafka-commit-after-a-trim-skips-it.md)
- [Callers that held the token's group stalled an outbox every three seconds](group-callers-stall-an-outbox-every-three-seconds.md)
- [A Kafka client that rarely commits undid a move back](idle-kafka-client-undoes-a-move-back.md)
- [A Kafka job never reached the latest offset](kafka-batch-job-never-reaches-the-end.md)
- [A librdkafka client that closed committed a marker's offset, and its group lost the backlog](kafka-client-that-closes-commits-past-its-backlog.md)
- [A Kafka client that fetched all of its group's offsets could never commit after a move](kafka-client-that-fetches-all-offsets-cannot-commit-after-a-move.md)
- [Kafka clients that compare offsets kept offset 0](kafka-clients-that-compare-offsets-keep-zero.md)
- [A Kafka commit's metadata was confirmed and then dropped](kafka-commit-drops-its-metadata.md)
- [A new Kafka group's first commit skipped the rest of the archive](kafka-commit-from-the-archive-skips-the-rest.md)
- [A commit of offset 0 was refused after a trim](kafka-commit-of-offset-zero-is-refused.md)
- [A Kafka commit of the earliest offset was confirmed and dropped](kafka-commit-of-the-earliest-offset-is-dropped.md)
- [A fetch was answered with more than its `fetch.max.bytes`](kafka-fetch-passes-the-clients-limit.md)
- [kafka-go never crossed a gap in a slow archive](kafka-go-never-crosses-a-gap-in-the-archive.md)
- [A new Kafka group skipped the archive after the keyless validators restarted, or in an upgrade](kafka-group-skips-the-archive-after-keyless-validators-restart.md)
- [A Kafka group skipped the archive while the key's holder restarted](kafka-group-skips-the-archive-while-its-key-holder-restarts.md)
- [No member could join a Kafka group once the key's holder had returned](kafka-group-takes-no-member-after-its-key-holder-returns.md)
- [With one link between two followers cut, some Kafka groups could never join](kafka-groups-find-no-coordinator.md)
- [A marker stopped a Kafka client after two recoveries that lost nothing](kafka-marker-stops-a-client-after-two-recoveries.md)
- [A Kafka member was stopped for another client's topic](kafka-member-is-stopped-for-another-clients-topic.md)
- [A Kafka member never fetched after a short cut](kafka-member-never-fetches-after-a-short-cut.md)
- [A Kafka monitor's question had a healthy consumer listed as trimmed](kafka-monitor-makes-skip-trimmed-skip-served-records.md)
- [A Kafka client at offset 0 skipped whatever was trimmed](kafka-offset-zero-skips-a-trim.md)
- [Kafka offsets changed after 1,024 epochs](kafka-offsets-change-after-1024-epochs.md)
- [Kafka partitions stayed with a validator that could not read the bucket](kafka-partition-stays-with-a-validator-that-has-no-bucket.md)
- [kafka-python failed some of its starts](kafka-python-fails-some-starts.md)
- [Kafka readers that never commit used up the consumers](kafka-readers-that-never-commit-use-up-the-groups.md)
- [A paused Kafka member was told of a trim that its consumer had allowed](kafka-says-trimmed-under-a-hold.md)
- [A search of the archive held a Kafka client's live partitions](kafka-search-of-the-archive-holds-live-partitions.md)
- [A Kafka seek by time skipped a record with no time](kafka-seek-by-time-skips-an-undated-record.md)
- [kafkajs stopped for good at an empty validator](kafkajs-stops-at-an-empty-validator.md)
- [The manual's Kafka client skipped a record at a signal](kcat-commits-a-record-that-it-never-printed.md)
- [A Kafka commit with metadata for many partitions was never answered](large-kafka-commit-is-never-answered.md)
- [A librdkafka job never got the end of a quiet partition while the log took writes](librdkafka-job-gets-no-end-of-partition-in-a-live-log.md)
- [A librdkafka job never reaches the latest offset (open)](librdkafka-job-never-reaches-the-latest-offset.md)
- [A move back was lost while a Kafka coordinator was down](move-back-is-lost-while-a-kafka-coordinator-is-down.md)
- [A moved cluster takes no new Kafka group (open)](moved-cluster-takes-no-new-kafka-group.md)
- [A new Kafka group hung at validators without the archive's key](new-kafka-group-hangs-at-a-keyless-validator.md)
- [sarama found an offset of a replaced restore out of range](offset-of-a-replaced-restore-is-out-of-range.md)
- [An old Kafka client kept offset 0, and skipped a trim](old-kafka-clients-keep-offset-zero.md)
- [After a move, a validator's restart got an honest Kafka client's commits refused](old-move-stops-kafka-commits-after-a-restart.md)
- [A quiet Kafka partition was called trimmed](quiet-kafka-partition-is-called-trimmed.md)
- [A trim stopped a quiet librdkafka client that has a group, and assigns its own partition](quiet-librdkafka-group-that-assigns-is-stopped-by-a-trim.md)
- [A stale Kafka client that had reconnected undid a move back](reconnected-kafka-client-undoes-a-move-back.md)
- [A running Kafka group hung with no error if no broker had the archive's key](running-kafka-group-is-not-called-trimmed-if-no-broker-has-the-key.md)
- [A running Kafka group undid a move back](running-kafka-group-undoes-a-move-back.md)
- [A rush called a quiet Kafka partition trimmed](rush-calls-a-quiet-kafka-partition-trimmed.md)
- [sarama misdated the records after one with no time](sarama-misdates-records-after-an-undated-one.md)
- [A new Kafka group skipped a trim if another partition's client committed first](second-kafka-clients-first-commit-skips-a-trim.md)
- [A cut of three seconds stalled a Kafka group for a whole session](short-cut-stalls-a-kafka-group-for-a-whole-session.md)
- [Slow Kafka clients kept all of Kafka's memory](slow-kafka-clients-shut-a-group-out.md)
- [A stale Kafka client committed over a new one](stale-kafka-client-commits-over-a-new-one.md)
- [A static Kafka member's restart began a rebalance](static-kafka-members-rebalance-at-each-restart.md)
- [A static Kafka member that restarted in a cooperative hand-over left partitions with nobody](static-kafka-restart-orphans-partitions.md)
- [An outbox refused a caller that read the token through its group](token-is-refused-from-a-caller-that-its-group-lets-read-it.md)
- [A trimmed Kafka group turned idle once its member had exited](trimmed-kafka-group-turns-idle-once-its-member-exits.md)
- [An undone Kafka group started again with no error](undone-kafka-group-starts-again-unwarned.md)
- [sarama called an undone offset out of range](undone-kafka-offset-is-out-of-range.md)
- [An old Kafka client under another name kept offset 0, and skipped a trim](unrecognized-old-kafka-clients-keep-offset-zero.md)
- [An outbox took a caller that it could not see for a member of the token's group](unseen-caller-counts-as-a-member-of-the-tokens-group.md)
- [A user who had left the token's group was still admitted](user-who-left-the-tokens-group-is-still-admitted.md)

## Outboxes

- [If both outboxes wait, a transfer that was put late is not spared](abreast-outboxes-lose-a-transfer-that-was-put-a-second-late.md)
- [After a restore, a sale that was answered `already_sent` is cancelled, and no outbox says so](already-sent-is-cancelled-unreported-after-a-restore.md)
- [A busy old outbox made the new one give up all that it had accepted](busy-old-outbox-strands-unrelated-transfers.md)
- [A busy outbox exited, and blamed its disk](busy-outbox-exits-and-blames-its-disk.md)
- [After a salvage, a busy outbox never finished looking up its old transfers](busy-outbox-never-ends-its-doubts.md)
- [A cancellation put other transfers past cancelling](cancel-spoils-other-cancels.md)
- [A cancellation hid a lost transfer from the cluster's status](cancellation-hides-a-lost-transfer.md)
- [An outbox needed a whole request for each transfer that was cancelled at another](cancellations-at-one-replica-stall-the-other.md)
- [Cancellations at one replica still stalled the other, unless it was restarted](cancellations-still-stall-a-replica-that-reconnects.md)
- [A backlog that was cancelled elsewhere kept a rush's pace after the rush](cancelled-backlog-keeps-a-rushs-pace-for-ever.md)
- [A cancelled transfer was paid after damage to both journals](cancelled-becomes-waiting.md)
- [A repeat was paid although it was cancelled as the notice said](cancelled-repeat-is-paid-again.md)
- [A cancelled sale is paid by a repeat just after a restore](cancelled-sale-is-paid-by-a-repeat-after-a-restore.md)
- [A cancelled transfer was paid after a restore](cancelled-transfer-is-paid-after-a-restore.md)
- [A cancelling outbox misses its own payment's commit](cancelling-outbox-misses-its-own-commit.md)
- [After a restore, a sale that a `GET` called committed is cancelled, and no outbox says so](committed-by-a-get-is-cancelled-unreported-after-a-restore.md)
- [A copy of a folder paid lost transfers twice](copy-renews-undone-transfers.md)
- [A crash brought back the backlog of an outbox that had moved](crash-brings-back-a-moved-outboxs-backlog.md)
- [A cut between two followers hid that an outbox was sending its voids again](cut-between-followers-hides-an-outboxs-resends.md)
- [Headers that a half-close cut short got a final 400 from an outbox](cut-headers-get-a-final-400-from-an-outbox.md)
- [A deadline lost a payment that snapshots had answered](deadline-loses-a-payment-that-snapshots-answered.md)
- [One paused follower behind nginx made emptied folders pay twice](emptied-folder-pays-twice-behind-nginx.md)
- [An outbox on an empty mount point paid twice](empty-folder-after-trim-pays-twice.md)
- [An empty outbox refused older UUIDs in an outage](empty-outbox-refuses-older-uuids-in-an-outage.md)
- [An empty validator asked voids for an upgrade](empty-validator-asks-voids-for-an-upgrade.md)
- [An empty validator made a new outbox call earlier transfers `too_old`](empty-validator-makes-new-outbox-say-too-old.md)
- [The end of an outbox's wait for voids could break its order](end-of-the-wait-for-voids-breaks-order.md)
- [The example callers gave up on transfers that were then paid](example-callers-give-up-on-a-transfer-that-is-paid.md)
- [The example gateway had a till repeat an expired sale for ever](example-gateway-has-a-till-repeat-an-expired-sale-for-ever.md)
- [An exemption can pay a job that snapshots had expired (open)](exemption-pays-a-job-that-snapshots-expired.md)
- [An unused outbox beneath a mount point paid twice](failed-mount-uncovers-an-unused-outbox.md)
- [A caller with a fast clock had a transfer paid twice in an upgrade](fast-callers-clock-pays-twice-in-an-upgrade.md)
- [One sale from a fast clock stopped an upgraded outbox for seven searches of the whole log](fast-clock-stops-an-outbox-for-seven-searches-of-the-log.md)
- [A fast clock's repeat at another folder pays twice after an upgrade from 0.4.0 (open)](fast-clocks-repeat-at-another-old-folder-pays-twice.md)
- [A repeat with microseconds got a final 400, and was then paid](fine-time-gets-a-final-malformed-and-is-paid.md)
- [In a log that had ever been restored, the first deadline spared overdue payments](first-deadline-after-a-restore-pays-overdue-payments.md)
- [Forgeries put an idle gateway in the status](forgeries-put-an-idle-gateway-in-the-status.md)
- [A payment that another outbox had found passed its earlier ones after a restore](found-payment-passes-earlier-ones-after-a-restore.md)
- [A found payment that was put behind a backlog was cancelled after a restore](found-payment-that-is-put-behind-a-backlog-is-cancelled.md)
- [Full disks used up the wait for voids, and cancelled transfers were paid](full-disks-use-up-the-wait-for-voids.md)
- [A `GET` that waited had a paid transfer voided after a restore](get-that-waits-voids-a-paid-transfer.md)
- [After a growth, an outbox stopped for a transfer that it had long paid](growth-stops-an-outbox-whose-bundles-are-off.md)
- [Over gRPC, an empty payload was printed as `null`](grpc-empty-payload-prints-null.md)
- [Over gRPC, a proxy's resend had a paid transfer cancelled](grpc-proxy-resend-cancels-a-paid-transfer.md)
- [A first copy that was held up committed after a cancellation](held-first-copy-commits-after-a-cancellation.md)
- [Transfers that the sender held filled an outbox early](held-payloads-fill-the-outbox-early.md)
- [The level rose beside an idle outbox of 0.4.0](idle-old-outbox-is-shut-out-by-the-upgrade.md)
- [An outbox that was idle until level 4 never checked `--old-outboxes-stopped`](idle-outbox-believes-old-outboxes-stopped.md)
- [An idle outbox missed a restore](idle-outbox-misses-a-recovery.md)
- [An idle outbox stayed at an empty validator, and never noticed a restore](idle-outbox-stays-at-an-empty-validator-and-misses-a-restore.md)
- [An impostor can answer for a stopped outbox (open)](impostor-answers-for-a-stopped-outbox.md)
- [The Java example committed a garbled payload](java-example-garbles-payload.md)
- [A validator without the key called an archived payload trimmed](keyless-validator-calls-an-archived-payload-trimmed.md)
- [A flooder with large payloads got a share at each validator](large-payload-flooder-gets-a-share-per-validator.md)
- [One large transfer stopped an outbox on a thin line](large-transfer-jams-a-thin-line.md)
- [A late DELETE cancels a payment that waits for its turn](late-delete-cancels-a-payment-that-waits-for-its-turn.md)
- [A late repeat of a transfer that a fast clock dated past an upgrade is paid twice](late-repeat-from-a-fast-clock-pays-twice.md)
- [On a long log, a 410 from an upgrade had no void, and the sale was paid twice](long-log-leaves-a-410-without-its-void.md)
- [A lost transfer that was put again became too old](lost-transfer-cannot-be-put-again.md)
- [Validators of two releases give outboxes different turns](mixed-validators-give-outboxes-different-turns.md)
- [The steps for closing a month missed transfers](month-close-misses-transfers.md)
- [A name that got 410 in an upgrade was paid by a new replica](name-that-got-410-in-an-upgrade-is-paid-by-a-new-replica.md)
- [An entry that was NeverLate was paid after a restore](never-late-entry-is-paid-after-a-restore.md)
- [An outbox that had never reached the cluster did not let voids go first after a restore](new-outbox-overtakes-a-void-after-a-restore.md)
- [An outbox on an empty folder voided a paid transfer after a restore](new-outbox-voids-a-paid-transfer-after-a-restore.md)
- [The example callers gave up on a transfer that was then paid](new-token-ends-the-repeats-of-a-paid-transfer.md)
- [A newer backup doubled a transfer that had been renewed](newer-backup-doubles-a-renewed-transfer.md)
- [The manual's last step left transfers out of both months](next-close-with-the-cursor-skips-transfers.md)
- [An outbox of 0.5.0 calls a transfer `cancelled` that a backlog of 0.4.0 paid after its void](old-backlog-is-paid-after-its-void.md)
- [An old copy paid twice after a trim](old-copy-after-trim-pays-twice.md)
- [A snapshot called a transfer `too_old` that its original had renewed](old-copy-calls-a-paid-transfer-too-old.md)
- [A copy of a 0.2.0 folder cancelled paid transfers](old-copy-cancels-a-paid-transfer.md)
- [An old copy that has been found out cannot cancel a repeat](old-copy-cannot-cancel-a-repeat.md)
- [An old copy could not cancel its repeats](old-copy-cannot-cancel-its-repeats.md)
- [A copy from before the upgrade paid twice](old-copy-from-before-upgrade-pays-twice.md)
- [An old copy still missed a renewed transfer](old-copy-misses-a-renewed-transfer.md)
- [An old copy missed transfers that had been renewed](old-copy-misses-renewed-transfers.md)
- [An old copy renewed a repeat that it had refused to cancel](old-copy-renews-what-it-cannot-cancel.md)
- [After old and new outboxes had run together, a 410 had no void, and the name was paid](old-outbox-beside-a-new-one-leaves-a-410-without-its-void.md)
- [An outbox believed `--old-outboxes-stopped` against the log](old-outboxes-stopped-is-believed-against-the-log.md)
- [Other commands voided every step of a long trim](other-commands-void-the-steps-of-a-trim.md)
- [An outage used up the wait for voids, and a cancelled transfer was paid](outage-uses-up-the-wait-for-voids.md)
- [An idle outbox noticed a restore late](outbox-notices-a-restore-late.md)
- [An outbox went on reversing transfers after its deadline was taken away](outbox-reverses-transfers-after-its-deadline-is-off.md)
- [An outbox answered 200 for a payload that was never paid](outbox-says-paid-for-any-payload-after-a-restore.md)
- [Without `--old-outboxes-stopped`, an outbox had the whole log searched before it sent](outbox-searches-the-whole-log-at-level-4.md)
- [Two bugs of an outbox whose validators run another release](outboxes-beside-another-release.md)
- [Below level 4, each outbox had the whole log searched before its first transfer](outboxes-search-the-whole-log-before-their-first-transfer.md)
- [If both of a gateway's outboxes had a backlog, a trim made the older one `too_old`](outboxes-that-both-wait-lose-the-older-backlog.md)
- [An oversized transfer behind a backlog could not be cancelled](oversized-transfer-behind-a-backlog.md)
- [A transfer that was too large for a proxy could not be cancelled](oversized-transfer-cannot-be-cancelled.md)
- [A row of oversized transfers held up an unordered outbox](oversized-transfers-starve-those-behind.md)
- [Under a deadline, a transfer that another outbox had paid got no answer](paid-transfer-with-a-deadline-waits-for-ever.md)
- [A leader that woke from a pause ordered overdue payments](paused-leader-orders-overdue-payments.md)
- [An outbox that woke in a checkpoint deleted the store of the one that had taken its folder](paused-outbox-deletes-its-successors-files.md)
- [A payment could follow a floor just after a gateway's first deadline](payment-follows-a-floor-of-a-first-deadline.md)
- [After a restore, a pending cancellation voided a transfer that had been answered `already_sent`](pending-cancellation-voids-a-paid-transfer-after-a-restore.md)
- [A plain gateway had a sound write refused for ever as `upgrade_needed`](plain-gateway-passes-for-an-old-outbox.md)
- [A power cut after a move lost accepted transfers](power-cut-after-a-moved-outbox-loses-transfers.md)
- [A prune bound a folder to a mistyped gateway](prune-binds-mistyped-gateway.md)
- [A prune could not free a backup's full disk](prune-cannot-free-a-full-backup-disk.md)
- [After a vouch, `weir backup --prune` could not make room](prune-cannot-make-room-after-a-vouch.md)
- [Pruning forgot a void that no backup held](prune-forgets-a-void-that-no-backup-holds.md)
- [A prune forgot the void of a `too_old` transfer](prune-forgets-the-void-of-a-too-old-transfer.md)
- [Under a slow clock a prune forgot recent references](prune-under-a-slow-clock.md)
- [A pruned backup denied an ID that it kept](pruned-backup-cannot-find-an-id-that-it-keeps.md)
- [A PUT or a DELETE got 404 just after a restore](put-and-delete-get-404-after-a-restore.md)
- [Another payload for a `too_old` transfer got 503 for ever](put-of-another-payload-never-ends.md)
- [A quiet outbox hid a lost transfer from the status](quiet-outbox-hides-a-lost-transfer.md)
- [A void made `weir tail --raw` count a record that was still in work](raw-tail-counts-a-record-at-a-void.md)
- [Failed reads made an outbox delete waiting transfers](read-outage-deletes-waiting-transfers.md)
- [A second of failed reads made transfers lost](read-outage-loses-transfers.md)
- [A transfer was paid after its caller had been refused for its spelling](refused-transfer-is-paid-after-a-declaration.md)
- [A relayed transfer was renewed, and committed twice](relayed-transfer-is-renewed-and-doubled.md)
- [A relayed transfer could still be renewed](relayed-transfer-is-still-renewed.md)
- [After an outbox's host was renamed, the status kept showing transfers that it had paid](renamed-outbox-leaves-paid-transfers-waiting.md)
- [A payment that was put at two outboxes passed its earlier ones after a restore](repeat-at-another-outbox-passes-earlier-ones-after-a-restore.md)
- [A sale was paid again if it was repeated in a newly declared spelling](repeat-in-a-changed-spelling-pays-twice.md)
- [Repeating a failed `weir write --file` wrote every line again](repeated-write-command-pays-twice.md)
- [A replica that was not told the spelling paid a respelled repeat](replica-with-no-spelling-pays-a-respelled-repeat.md)
- [A repeat of the last forgotten sale, in a changed spelling, was paid again](respelled-repeat-of-a-forgotten-sale-pays-twice.md)
- [A restart made a lost transfer too old](restart-makes-a-lost-transfer-too-old.md)
- [After a restore, a restarted new outbox's pending cancellation voided a paid transfer](restarted-new-outbox-voids-a-paid-transfer-after-a-restore.md)
- [A restarted outbox went back to the old cluster](restarted-outbox-goes-back-to-the-old-cluster.md)
- [A replica voided a paid transfer after a restore](restore-makes-a-replica-void-a-paid-transfer.md)
- [After a restore, an outbox missed old payments](restore-makes-an-outbox-miss-old-payments.md)
- [In a rush after a restore, voids outlasted the wait for them, and a cancelled transfer was paid](rush-outlasts-the-wait-for-voids.md)
- [A sale made during an outbox's upgrade from 0.4.0 gets 503 until the validators reach level 4, and holds up those behind it](sale-from-an-outboxs-upgrade-blocks-its-caller.md)
- [A sale that was on its way during a declaration was paid in both spellings](sale-in-flight-at-a-declaration-is-paid-twice.md)
- [An outbox did not report that a salvage had put its transfers out of order](salvage-disorders-an-outbox-unreported.md)
- [A salvage of damaged IDs paid trimmed transfers again](salvage-of-damaged-ids-pays-twice.md)
- [After a salvage, a fast clock's UUIDv7 committed twice](salvage-pays-a-fast-clocks-write-twice.md)
- [After a salvage, an outbox sent nothing until it had looked up every old reference](salvage-stops-an-outbox-for-its-whole-history.md)
- [A second writer held up a restarted outbox](second-writer-holds-a-restarted-outbox.md)
- [With validators of 0.3.0, an outbox that shares its name can strand refused transfers](shared-name-strands-refused-transfers-on-0.3.0.md)
- [Under the shipped unit, an outbox took its token from any user](shipped-unit-turns-off-the-outboxs-check-of-users.md)
- [A short outage sent an outbox back to the old cluster](short-outage-sends-an-outbox-back-to-the-old-cluster.md)
- [Under a slow clock a prune forgot what the log had not dated](slow-clock-prunes-a-cancellation.md)
- [Small cancellations filled the outbox](small-cancellations-fill-the-outbox.md)
- [Small transfers filled the outbox at 56% of its limit](small-transfers-fill-the-outbox-early.md)
- [Another writer's ID hid a snapshot's paid backlog](snapshot-backlog-pays-twice.md)
- [A snapshot in an outage cancelled a repeated PUT of a paid reference](snapshot-cancels-a-repeated-put.md)
- [A snapshot cancelled a paid transfer in an outage](snapshot-cancels-in-an-outage.md)
- [One stale sector corrupted an outbox](stale-sector-in-one-journal-corrupts-the-outbox.md)
- [A month could be closed without a quiet outbox](status-cannot-name-every-quiet-outbox.md)
- [A restart of all validators made the status forget waiting transfers](status-forgets-waiting-transfers-in-a-restart.md)
- [A stopped outbox leaked its token](stopped-outbox-leaks-its-token.md)
- [A short loss of the disk made transfers lost](storage-blip-makes-transfers-lost.md)
- [Suspended keys used up the outboxes' turns](suspended-keys-use-up-the-outboxes-turns.md)
- [A time that a database had rounded was paid again](time-rounded-by-a-database-pays-twice.md)
- [One outbox said `too_old` of a transfer that another then paid](too-old-at-one-replica-is-paid-by-the-other.md)
- [A name that got 410 on the leader's word was paid after a restore](too-old-is-paid-after-a-restore.md)
- [A `too_old` transfer was sent again after two restores](too-old-transfer-is-sent-after-two-restores.md)
- [A trim during an outbox's start made a snapshot pay twice](trim-during-a-start-pays-twice.md)
- [An outbox's status counted names that got 410 as cancelled](turned-down-names-count-as-cancelled.md)
- [Two outboxes made two tokens in one file](two-outboxes-make-two-tokens-in-one-file.md)
- [Without locks, a second outbox started on a running one's folder](two-outboxes-share-a-folder-without-locks.md)
- [Unanswered transfers hid a salvage's disorder](unanswered-transfers-hide-a-salvages-disorder.md)
- [A transfer that a restore had undone ended too old](undone-transfer-ends-too-old.md)
- [An unordered outbox stranded the transfers that others had overtaken](unordered-outbox-outlives-retention.md)
- [After a restore, an unordered outbox's payments lost to a void](unordered-outboxs-payments-lose-to-a-void-after-a-restore.md)
- [`weir status --unsettled` omitted an outbox that had forgotten transfers](unsettled-omits-an-outbox-that-has-forgotten-transfers.md)
- [The list for closing a month left out a backlog that had been refused](unsettled-omits-an-outbox-whose-backlog-was-refused.md)
- [An untrue `--old-outboxes-stopped` paid twice on a long or busy log](untrue-flag-pays-twice-on-a-busy-log.md)
- [An untrue `--old-outboxes-stopped` gets a prompt repeat paid twice](untrue-old-outboxes-stopped-pays-a-prompt-repeat-twice.md)
- [An upgraded outbox paid another's backlog again](upgraded-outbox-pays-anothers-backlog-again.md)
- [One UUID was paid twice if a database changed its case](uuid-in-capitals-pays-twice.md)
- [The void behind a 410 made other outboxes call a paid transfer `cancelled`](void-of-a-410-calls-a-paid-transfer-cancelled.md)
- [A void whose answer was lost was never stored](void-whose-answer-is-lost-is-never-kept.md)
- [A waiting `PUT` answered 200 for a payload that was never paid](waiting-put-answers-for-another-payload.md)
- [An outbox that had missed a growth trusted what snapshots from before it had answered](writer-that-missed-a-growth-pays-into-snapshots.md)

## Consumers

- [A resumed `weir dev --port 0` found its own port in use](a-resumed-cluster-took-its-own-port.md)
- [After a restore was given up, a worker never got back the records that it had undone](abandoned-restore-makes-a-worker-skip.md)
- [With a member away, or the archive lost, a worker undid work that the log could not give back](absent-member-makes-a-worker-undo-trimmed-work.md)
- [The archive never got consumers' last cursors](archive-never-gets-consumer-cursors.md)
- [A consumer behind an undated record never raised an alert](consumer-behind-an-undated-record-never-alerts.md)
- [A consumer skipped the archive while the key's holder restarted](consumer-skips-the-archive-while-its-key-holder-restarts.md)
- [A cursor of another consumer skipped records](cursor-of-another-consumer-skips-records.md)
- [A cursor of another sharding skipped records](cursor-of-another-sharding-skips-records.md)
- [A cut-off TypeScript worker that held its event loop went on beside its successor](cut-off-typescript-worker-that-blocks-outlasts-its-lease.md)
- [A worker that was cut off went on beside its successor](cut-off-worker-goes-on-beside-its-successor.md)
- [`weir dev` hung after a validator was removed](dev-does-not-resume.md)
- [A worker with empty books ignored its consumer's start](exactly-once-worker-ignores-where-its-consumer-starts.md)
- [A fenced TypeScript worker hung behind a proxy](fenced-typescript-worker-hangs-behind-a-proxy.md)
- [A gateway that is registered again after a restore can change shards](gateway-changes-shards-after-a-restore.md)
- [A delayed claim ended a standby as trimmed](late-claim-ends-a-standby-as-trimmed.md)
- [A repeated resume named only half of what its shards gave up](lost-answer-hides-what-shards-gave-up.md)
- [A move did nothing to a worker with its own cursor](move-does-nothing-to-a-worker-with-its-own-cursor.md)
- [A move back took a slow shard forward](moving-a-consumer-back-moves-a-slow-shard-forward.md)
- [A new consumer skipped the archive in an upgrade](new-consumer-skips-the-archive-in-an-upgrade.md)
- [After a restore, a revocation could not be repeated until writes had resumed](no-revocation-before-writes-resume.md)
- [After a restore, a key could not be rotated until writes had resumed](no-rotation-before-writes-resume.md)
- [A quiet shard's resume was refused if its validator had restarted](quiet-shard-cannot-resume-after-a-restart.md)
- [After a restore, a quiet shard's resume was refused as if it had lost records](quiet-shard-cannot-resume-under-a-hold.md)
- [Any read token could move any consumer](read-token-makes-another-consumer-skip.md)
- [A removed token moved a consumer through a stalled follower](removed-token-moves-a-consumer-at-a-stalled-follower.md)
- [A call that outlived its token moved a consumer](removed-token-still-moves-a-consumer.md)
- [A worker undid work that the log could not give back](restore-makes-a-worker-undo-trimmed-work.md)
- [A resume asked for the last record, and needed the highest](resume-asks-for-the-last-record-and-needs-the-highest.md)
- [A name that had returned stopped a restore at a standby site](returned-name-stops-a-restore-at-a-standby-site.md)
- [Slow syncs gave no lease](slow-syncs-give-no-lease.md)
- [A standby believed a stalled validator](standby-believes-a-stalled-validator.md)
- [A synchronous TypeScript worker repeated its backlog](typescript-worker-repeats-a-backlog.md)
- [A TypeScript worker repeated an uneven backlog](typescript-worker-repeats-an-uneven-backlog.md)
- [A TypeScript worker that slowed down suddenly repeated records](typescript-worker-that-slows-down-repeats-records.md)
- [TypeScript workers got nothing on a thin line](typescript-workers-get-nothing-on-a-thin-line.md)
- [Any read token could move a consumer from before level 5](upgraded-consumer-is-moved-by-any-read-token.md)
- [A woken worker ended as trimmed](woken-worker-exits-as-trimmed.md)
- [One hung follower made a worker behind a proxy repeat five seconds](worker-behind-a-shipped-proxy-repeats-five-seconds.md)
- [A worker that stopped when it was told to skipped records after an outage](worker-that-stops-when-told-skips-records-after-an-outage.md)
- [A worker that stopped when it was told to skipped records at a shutdown](worker-that-stops-when-told-skips-records-at-a-shutdown.md)
- [A Go worker with `MaxConnections` never saved its cursor](worker-with-max-connections-never-saves.md)

## Archives and backups

- [A restore that was given up hid the archive's end](abandoned-restore-hides-the-archives-end.md)
- [A restore of a much older backup was given up unnoticed](abandoned-restore-of-an-older-backup-goes-unnoticed.md)
- [An abandoned salvage hid records that were back](abandoned-salvage-hides-records-that-are-back.md)
- [An absent bucket kept restored keys suspended](absent-bucket-keeps-restored-keys-suspended.md)
- [The archive forgot damage that a trim had found](archive-forgets-damage-that-it-found.md)
- [An archive hid its oldest files](archive-hides-its-oldest-files.md)
- [After a takeover, the archive never caught up with a bucket of high latency](archive-never-catches-up-after-a-takeover.md)
- [The archive never caught up on a slow link](archive-never-catches-up-on-a-slow-link.md)
- [Behind a proxy on a slow link, the archive never caught up](archive-never-catches-up-on-a-slower-link.md)
- [Readers of the archive took twice their memory](archive-readers-take-twice-their-memory.md)
- [The archive's scrub never began a second pass](archive-scrub-never-starts-a-second-pass.md)
- [An import by release 0.5.0 passed for current](archive-that-0.5.0-imported-is-dated-by-its-import.md)
- [An archive that was taken back served the copy's records](archive-that-is-taken-back-serves-the-copys-records.md)
- [A wait for the archive believed a validator that was cut off](archive-wait-believes-a-stale-validator.md)
- [The archive's wait believed an ETag](archive-wait-believes-an-etag.md)
- [The backup's alert cleared itself two weeks after a restore](backup-alert-clears-after-two-weeks.md)
- [The backup's alert went by one sample from 26 hours before](backup-alert-goes-by-one-sample.md)
- [`WeirBackupStopped` never ended after a move to the archive](backup-alert-never-ends-after-a-move-to-the-archive.md)
- [A backup could not mend the file that spans the log's start](backup-cannot-mend-the-file-at-the-trim.md)
- [A backup with every trimmed record found a gap](backup-finds-a-gap-though-it-has-every-record.md)
- [`weir backup --json` dated a copy whose keys were suspended](backup-json-dates-suspended-keys.md)
- [A backup never mended a bad sector](backup-never-mends-a-bad-sector.md)
- [A backup never mended a bad frame early in its newest file](backup-never-mends-its-newest-file.md)
- [A backup did not mend the loss of files whose range was unknown](backup-no-longer-mends-its-end.md)
- [A backup through a proxy never ended](backup-through-proxy-never-ends.md)
- [A backup token could block its own removal](backup-token-blocks-its-own-removal.md)
- [A backup trusted a mend that had failed to sync](backup-trusts-a-mend-that-failed-to-sync.md)
- [A moved archive's records were called trimmed](claim-calls-a-failing-bucket-a-trim.md)
- [After a restore from a cut upload, undone writes were too old](cut-upload-bars-lost-writes.md)
- [An upload that was cut short got the final outcome `invalid`](cut-upload-gets-a-final-invalid.md)
- [Damage passed `verify` and `vouch`](damage-passes-verify-and-vouch.md)
- [A backup that filled its disk after a vouch never went on](full-backup-stays-stuck-after-a-vouch.md)
- [Damage that was given up stopped every new backup](given-up-damage-stops-every-new-backup.md)
- [After a growth, retention followed whichever backup reported first](growth-lets-any-backup-lead-the-retention.md)
- [A gRPC ping cut off a slow upload](grpc-ping-cuts-a-slow-upload.md)
- [A hung sync of the archive's folder showed no problem](hung-sync-of-the-archive-shows-no-problem.md)
- [A hung volume stopped every later archive](hung-volume-stops-every-later-archive.md)
- [A lag in the archive was understated](lag-in-the-archive-is-understated.md)
- [A log that 0.3.0 restored could not be archived](log-that-0.3.0-restored-cannot-be-archived.md)
- [A lookup of an ID from before the archive's start never got an answer](lookup-before-the-archives-start-never-ends.md)
- [A lookup of a forgotten ID never got an answer from the archive](lookup-in-the-archive-never-ends.md)
- [A mend of a backup spoiled its archive](mend-spoils-the-archive.md)
- [A few extreme weights distorted every gateway's bucket](mixed-weights-distort-every-bucket.md)
- [A moved archive listed IDs that it lacked](moved-archive-lists-ids-that-it-lacks.md)
- [A backup that was begun after a trim closed no month](new-backup-of-a-trimmed-log-closes-no-month.md)
- [One backup stopped an archived log's retention](one-backup-beside-an-archive-stops-the-retention.md)
- [One bad object of IDs made a salvage copy the whole history](one-bad-object-of-ids-makes-a-salvage-copy-all-history.md)
- [A validator without the key called the archive gone](one-keyless-validator-calls-the-archive-gone.md)
- [One stalled object held every upload back](one-stalled-old-object-holds-every-upload.md)
- [A power cut after a move emptied a backup that retention relied on](power-cut-after-a-moved-backup-loses-trimmed-records.md)
- [An archive on one validator's own disk was trusted](private-archive-is-trusted-after-not-shared.md)
- [A reader of the archive fetched its lists again for each object](reader-of-the-archive-fetches-its-lists-for-each-object.md)
- [The release archive had dead links](release-archive-has-dead-links.md)
- [Replacing a dead validator stopped an archived log's retention](replacing-a-dead-validator-stops-an-archived-logs-retention.md)
- [A restore advised the manifest of an undone epoch](restore-advises-the-manifest-of-an-undone-epoch.md)
- [A restore by another path ignored the live archive](restore-by-another-path-ignores-the-live-archive.md)
- [A restore called a lagging archive current](restore-calls-a-lagging-archive-current.md)
- [A restore dated a short backup as current](restore-dates-a-short-backup-as-current.md)
- [A restored cluster went on in another archive](restore-goes-on-in-another-archive.md)
- [A restore ignored an archive that still grew](restore-ignores-an-archive-that-still-grows.md)
- [A restore of a backup from before a growth had readers undo everything](restore-of-a-backup-from-before-a-growth-undoes-all-history.md)
- [A restore of a copied archive ignored the live one](restore-of-a-copy-ignores-the-live-archive.md)
- [A restored cluster could not take its archive back](restored-cluster-cannot-take-its-archive-back.md)
- [Uploads waited for a sync of every archived file](restored-cluster-uploads-nothing-while-it-syncs-the-whole-archive.md)
- [Retention deleted the rest of a file that the backup had lost](retention-deletes-rest-of-a-lost-backup-file.md)
- [Retention deleted what the backup had lost](retention-deletes-what-the-backup-lost.md)
- [A revocation was confirmed by an archive on one validator's own disk](revocation-is-confirmed-by-a-private-archive.md)
- [A revocation was never confirmed on a slow bucket](revocation-is-never-confirmed-on-a-slow-bucket.md)
- [A rotation in a bucket's outage shut its gateway out](rotation-in-a-bucket-outage-shuts-its-gateway-out.md)
- [A salvage believed one wrong answer](salvage-believes-one-false-no-such-key.md)
- [A salvage cannot bar a lost ID that is dated far ahead](salvage-cannot-bar-an-id-of-the-future.md)
- [A salvage undid trimmed records whose IDs were intact](salvage-drops-intact-ids.md)
- [One wrong bit in a list made a salvage drop all below it](salvage-drops-intact-objects-behind-a-list.md)
- [A salvage dropped the end of a short run](salvage-drops-the-end-of-a-short-run.md)
- [A salvage dropped the rest of an encrypted object](salvage-drops-the-rest-of-an-encrypted-object.md)
- [One bad sector failed a whole salvage](salvage-fails-at-a-bad-sector.md)
- [A salvage left IDs within its ten minutes unbarred](salvage-leaves-ids-unbarred-within-its-ten-minutes.md)
- [One zeroed block cost a salvage an object's rows](salvage-loses-a-file-for-its-first-sector.md)
- [A salvage of scattered dates stopped every gateway for weeks](salvage-of-scattered-dates-stops-every-gateway.md)
- [A salvage refused after a failed restore of the same backup](salvage-refuses-after-failed-restore.md)
- [One bad sector made a salvage lose a whole file](salvage-skips-a-file-for-one-sector.md)
- [A salvage undid history that was trimmed before an earlier restore](salvage-undoes-history-trimmed-before-a-restore.md)
- [A second backup meets a gap that holds no record](second-backup-meets-a-false-gap.md)
- [A second restore moved the archive's start](second-restore-moves-the-archives-start.md)
- [`--skip-trimmed` skipped records that the archive served](skip-trimmed-skips-archived-records.md)
- [Slow bad sectors stopped an archive's salvage](slow-bad-sectors-stop-an-archives-salvage.md)
- [One stalled object at the trim point held every upload](stalled-object-at-the-trim-holds-every-upload.md)
- [A takeover forgot the old epoch's last uploads](takeover-forgets-the-old-epochs-last-uploads.md)
- [A trim hid a salvage's disorder](trim-hides-a-salvages-disorder.md)
- [A trim passed the backup's last entry](trim-passes-backups-end.md)
- [Two runs on a volume with no locks emptied a backup](two-backups-without-locks-empty-a-relied-backup.md)
- [An uploader on the archive's former volume was trusted](uploader-on-a-former-volume-is-trusted.md)
- [`weir verify --cluster` blamed validators without the archive's key](verify-blames-a-validator-without-the-archives-key.md)
- [`weir verify --cluster` blamed healthy validators beside a lagging one](verify-blames-healthy-validators-beside-a-lagging-one.md)
- [`weir verify` passed a validator's damaged footers](verify-passes-damaged-footers.md)
- [`weir verify` passed over damage to the index of times](verify-passes-over-the-index-of-times.md)
- [A vouch at a voter that knew of no archive gave up archived records](vouch-at-a-lagging-voter-drops-archived-records.md)
- [A vouch for folders from before a restore gave up the archive's later records unasked](vouch-drops-a-later-epochs-archived-records.md)
- [A vouch dropped an archive that nobody could read, with no word of it](vouch-drops-an-unread-archive-with-no-warning.md)
- [A vouch gave up writes that the archive held](vouch-ignores-an-archive-that-holds-more.md)

## Restores and epochs

- [A reboot hid that a restore had been given up, and a worker skipped what it had undone](abandoned-restore-goes-unnoticed-after-a-reboot.md)
- [A restore into another data folder was given up unnoticed](abandoned-restore-in-another-folder-goes-unnoticed.md)
- [A restore on other hosts was given up unnoticed](abandoned-restore-on-other-hosts-goes-unnoticed.md)
- [An absent newcomer counts as a failed voter in a log that 0.3.0 restored](absent-newcomer-stops-a-restored-log.md)
- [Adding a validator stopped all writes in a cluster that was once restored](adding-a-validator-stops-a-recovered-cluster.md)
- [The vouch that the status advised was refused](advised-vouch-command-is-refused.md)
- [One snapshot beside a copied folder erased an acknowledged write](copied-folder-lets-one-snapshot-erase-a-write.md)
- [Until level 4, a reader went on past a restore](cursor-loses-its-epoch-in-an-upgrade.md)
- [A cursor from snapshots of before the upgrade passes a growth](cursor-of-snapshots-from-before-the-upgrade-passes-a-growth.md)
- [A cursor of snapshots passed a move and a growth](cursor-of-snapshots-passes-a-move-and-a-growth.md)
- [An upgraded outbox blamed a restore that never happened](default-order-blames-a-restore.md)
- [An empty validator joined a removed validator's recovery](empty-validator-joins-a-removed-ones-recovery.md)
- [After a restore, an empty validator copied the old epoch](empty-validator-joins-the-old-epoch.md)
- [After a vouch, a backup's file at the trim was not mended](file-at-the-trim-is-not-mended-after-a-vouch.md)
- [Snapshots from before a growth brought their IDs into the grown log](forked-snapshots-bring-their-ids-into-the-grown-log.md)
- [A former host's marker proved a snapshot during an upgrade](former-host-proves-a-snapshot-in-an-upgrade.md)
- [Below level 4, a former host that kept its mount proved a snapshot](former-host-that-kept-its-mount-proves-a-snapshot.md)
- [A snapshot held the reserve, so nothing could trim a full disk](full-disk-blocks-trims-under-a-snapshot.md)
- [A gateway with no epoch was not told of a restore that had lost its writes](gateway-without-epoch-misses-restore.md)
- [An old cluster that grew took writers back from a restore](grown-old-cluster-takes-writers-back.md)
- [A held write that names no epoch commits beside its renewed ID](held-write-commits-after-restore.md)
- [A file server's hidden folder took a restore back in time](hidden-folder-takes-a-restore-back-in-time.md)
- [`join_epoch` failed after a vouch](join-epoch-fails-after-a-vouch.md)
- [An outbox reported a disorder that a restore had not caused](late-repeat-makes-a-restore-report-a-false-reversal.md)
- [A second restore got a lower epoch](later-restore-gets-a-lower-epoch.md)
- [Leftover files of IDs joined another epoch](leftover-id-files-join-another-epoch.md)
- [The alert for no validator to spare is silent after a restore](no-spare-alert-is-silent-after-a-restore.md)
- [A write that named an earlier epoch committed after a restore](old-epoch-write-commits-after-restore.md)
- [A log that 0.1.0 had restored could not replace a dead voter](old-restore-blocks-a-replacement.md)
- [One wrong bit in a page of gateways barred every restore](one-lost-state-object-bars-every-restore.md)
- [One snapshot and one empty disk undid a growth](one-snapshot-and-one-empty-disk-undo-a-growth.md)
- [One snapshot undid the replacement of a voter](one-snapshot-undoes-a-replacement.md)
- [A later transfer of its own made a snapshot pay lost ones twice](own-later-id-hides-a-snapshots-sends.md)
- [One reader's page, or its `AcceptEpoch`, let another pass a recovery](page-end-lifts-epoch-guard.md)
- [A reader that paged by `Next` alone stopped on any restored log](paging-stops-on-a-restored-log.md)
- [A power cut soon after a move ruined every copy of the log](power-cut-after-a-vouched-move-loses-the-log.md)
- [A reader with no epoch missed a restore that a later one had given up](reader-misses-an-abandoned-restore.md)
- [A reader that missed a growth kept what old snapshots gave it](reader-that-missed-a-growth-keeps-the-snapshots-records.md)
- [A forced recovery dropped intact records unasked](recover-drops-intact-records.md)
- [A forced recovery called changed positions unchanged](recover-overstates-kept-through.md)
- [`weir recover` printed an old epoch for the best survivor](recover-prints-an-old-epoch.md)
- [A forced recovery undid a fresh trim, and a start hid lost files from it](recover-undoes-a-fresh-trim.md)
- [A forced recovery undid trimmed records](recover-undoes-trimmed-records.md)
- [After a recovery from a joiner's folder, undone writes were too old](recovery-from-a-joiner-bars-lost-writes.md)
- [A recovery kept what the index knew of later positions, and retries committed twice](recovery-keeps-later-ids.md)
- [A forced recovery undid a trim whose entry was lost with its file](recovery-loses-a-fresh-trim-with-its-file.md)
- [A removed certificate could vouch once its name had returned](removed-certificate-vouches-once-its-name-returns.md)
- [A removed voter on a snapshot undid its own replacement](removed-voters-snapshot-undoes-its-replacement.md)
- [A restart beside a stray restored validator stopped the live cluster](restart-beside-a-stray-restore-stops-the-cluster.md)
- [A restore as root left a validator that could not start](restore-as-root-leaves-a-validator-that-cannot-start.md)
- [A restore beside a live cluster stopped it, and lost its writes](restore-beside-a-live-cluster.md)
- [A restore blamed the saved IDs for a lost file of records](restore-blames-the-ids-for-a-lost-file.md)
- [A restore that died as it printed lost its token](restore-cut-at-its-output-cannot-be-repeated.md)
- [A restore forgets the IDs that were spared for a backlog](restore-forgets-the-ids-that-were-spared-for-a-backlog.md)
- [A restore hid an old copy](restore-hides-an-old-copy.md)
- [A restore never ended on a slow link](restore-never-ends-on-a-slow-link.md)
- [A restore of an imported archive stopped validators of 0.4.0](restore-of-an-import-stops-validators-of-0.4.0.md)
- [A cluster that was restored onto full disks could not trim](restore-on-full-disks-cannot-trim.md)
- [A restore took a slow election for a lost majority](restore-passes-during-election.md)
- [A restore kept another attempt's tombstones](restore-rerun-keeps-tombstones.md)
- [A restore waited for a validator that had been removed](restore-waits-for-a-validator-that-was-removed.md)
- [A restored cluster acknowledges writes on a minority](restored-cluster-acks-on-a-minority.md)
- [A running tail went through a restore with no error](running-tail-misses-restore.md)
- [One search turned off the check for reused positions](search-lifts-epoch-guard.md)
- [A second restore into another data folder took no writes](second-restore-into-another-folder-never-starts.md)
- [After a second restore, a late validator's marker stopped every election](second-restore-makes-a-late-validator-stop-elections.md)
- [The shipped proxies vouched for a silent one in front of them](shipped-proxy-vouches-for-a-silent-one.md)
- [A snapshot answered a final 404 for a paid transfer](snapshot-answers-a-final-404.md)
- [A former leader's uncommitted entries let old folders ignore the newer members](snapshot-elects-a-former-leader-with-a-long-tail.md)
- [A folder that listed newcomers without votes undid a growth](snapshot-from-before-newcomers-voted-undoes-a-growth.md)
- [A validator on a snapshot went on before a far peer could warn it](snapshot-outruns-a-far-peers-warning.md)
- [Snapshots of replaced validators take writes](snapshots-of-replaced-validators-take-writes.md)
- [A sole voter on a snapshot of its disk forks the log](sole-voter-snapshot-forks.md)
- [A sole voter's marker of release 0.6.0 proved a snapshot on a new mount](sole-voter-that-moves-in-its-upgrade-proves-a-snapshot.md)
- [A sole voter's former host proved a snapshot](sole-voters-former-host-proves-a-snapshot.md)
- [After one start, a forced recovery undid a trim that the folder knew of](start-lets-a-recovery-undo-a-trim.md)
- [After a power cut, the status advised only a vouch](status-advises-only-a-vouch-after-a-power-cut.md)
- [A stray object barred a restore from S3](stray-object-bars-a-restore-from-s3.md)
- [A stray restore stopped a cluster in the midst of an upgrade](stray-restore-stops-a-mixed-cluster.md)
- [A stray restore stopped a live majority of 0.4.0 at its next restart](stray-restore-stops-validators-of-0.4.0.md)
- [An old leader that woke from a freeze shut the recovered validator down](thawed-leader-ends-a-recovery.md)
- [An epoch of `null` or `NaN` hid restores from the TypeScript client](typescript-null-epoch.md)
- [`weir status --unsettled` trusts a report from before a recovery](unsettled-trusts-a-report-from-before-a-recovery.md)
- [A voter that stopped at a promotion let a minority of snapshots undo it](voter-that-stops-at-a-promotion-lets-snapshots-undo-it.md)
- [A vouch found no need beside a hung disk](vouch-finds-no-need-beside-a-hung-disk.md)
- [A vouch for old copies made two histories of one epoch](vouch-for-old-copies-makes-two-histories-of-one-epoch.md)
- [A vouch lifted a restore's suspension of the keys](vouch-lifts-a-restores-suspension-of-keys.md)
- [The epoch of a move passed for a growth, though it may lose writes](vouched-copies-pass-for-a-growth.md)
- [Vouching for copies that are not the newest loses writes in the same epoch](vouching-for-an-old-copy.md)
- [Waits stay long after disks have recovered in steps](waits-stay-long-after-disks-recover-in-steps.md)
- [Snapshots from before a growth forked the log if their configurations went back too](whole-machine-snapshots-undo-a-growth.md)
- [`weir write` could forget or ignore the last epoch that it had met](write-command-forgets-its-last-epoch.md)
- [In a restored log, `weir write` gave up after 10 s with no leader](write-gives-up-early-in-a-restored-log.md)
- [`Write` succeeded after a restore that had undone its earlier entries](write-succeeds-across-restore.md)
- [A writer with no epoch was not told of a restore by release 0.1.0](writer-misses-a-restore-by-0.1.0.md)
- [Writers hung for ever after a restore was given up](writers-hang-after-an-abandoned-restore.md)

## Upgrades

- [A lookup's `too_old` was not final under a leader of 0.5.0](lookup-too-old-is-not-final-in-an-upgrade.md)
- [An old release on an empty folder neither joined nor exited](old-release-joins-for-ever.md)
- [After a power cut in an upgrade, nobody was elected](power-cut-in-an-upgrade-elects-nobody.md)
- [The repeat of a retention command through the other release was called malformed](repeat-across-releases-is-malformed.md)
- [A restart ended the hold on level 4](restart-forgets-the-hold-on-level-four.md)
- [Under a leader of 0.4.0, the second of two rebooted validators stayed unproved](second-rebooted-validator-stays-unproved-in-an-upgrade.md)
- [A validator that crashed as the upgrade ended never rejoins (open)](validator-that-crashed-as-the-upgrade-ended-never-rejoins.md)

## Security and floods

- [A validator that paused in applying let a flood in](a-pause-in-applying-lets-a-flood-in.md)
- [An absent member was taken for a holder of the archive's key](absent-member-is-taken-for-a-key-holder.md)
- [Replacing a leaked CA could change nothing](add-ca-silently-does-nothing.md)
- [The alert for certificates ignored the end of their CA](certificate-alert-ignores-the-cas-end.md)
- [The certificate alert cleared on files that could not be used](certificate-alert-misses-unusable-files.md)
- [`weir certs` sent new keys to former hosts](certificates-go-to-former-hosts.md)
- [After a restore, a confirmed key got another version, which shut its gateway out](confirm-gives-a-key-the-wrong-version.md)
- [Cut gRPC messages flooded the log](cut-grpc-messages-flood-the-log.md)
- [A flood far beyond the cores gets timeouts (open)](flood-of-the-cores-gives-timeouts.md)
- [Just after an outage in a rush, a flooder got many shares](flooder-gains-after-an-outage.md)
- [Four kinds of request took memory that no limit counted](floods-escape-the-memory-limits.md)
- [Forgeries through an edge got their victim's writes refused](forgeries-at-an-edge-count-against-their-victim.md)
- [Forgeries through a shared proxy stop commits on few cores (open)](forgeries-stop-commits-on-few-cores.md)
- [Half-sent TLS handshakes took gigabytes](half-sent-handshakes-take-gigabytes.md)
- [Idle strangers kept every connection](idle-strangers-keep-every-connection.md)
- [`weir init`, run again, overwrote the operator's CA bundles](init-again-overwrites-ca.md)
- [Junk in front got forgeries past an edge](junk-in-front-gets-forgeries-past-an-edge.md)
- [Logging a key as JSON printed its secret](key-secret-in-json-logs.md)
- [Key updates stalled every single write](key-updates-stall-every-single-write.md)
- [A `Key-Version` line below the key was ignored](key-version-below-the-key-is-ignored.md)
- [A Kafka group's keyless coordinator left quiet shards in the archive](keyless-coordinator-holds-the-retention.md)
- [Each validator that was behind gave a flooder a share](lagging-validators-each-give-a-flooder-a-share.md)
- [A list of over a million keys could not be confirmed](list-of-over-a-million-keys-cannot-be-confirmed.md)
- [A lookup from before the archive's start failed while the key's holder was down](lookup-of-a-trimmed-record-fails-while-the-key-holder-is-down.md)
- [A planned move was told to drop its tokens](move-of-all-hosts-is-told-to-drop-its-tokens.md)
- [A moved validator could get no certificate for its new host](moved-validator-has-no-certificate.md)
- [A name that returned with its old files revived its stolen key](name-that-returns-unrenewed-revives-its-stolen-key.md)
- [Validators of 0.4.0 ignored suspended keys](old-validators-ignore-suspended-keys.md)
- [An ordered request told a retired key which IDs a later key had used](ordered-request-shows-a-retired-key-later-ids.md)
- [The pace outlasted a flood of the cores](pace-outlasts-a-flood-of-the-cores.md)
- [Paced batches let a flooder take many shares (open)](paced-batches-let-a-flooder-take-many-shares.md)
- [A TLS client that padded its records to 16 KiB was cut off](padded-tls-is-cut-off.md)
- [The shipped proxies stall on TLS handshakes as a rush begins (open)](proxies-with-tls-stall-as-a-rush-begins.md)
- [A remembered rush flooded disks that came back slower](remembered-rush-floods-disks-that-come-back-slower.md)
- [A removed certificate worked again once its name returned](removed-certificate-works-when-its-name-returns.md)
- [A removed admin token fetched records that committed after its removal](removed-token-fetches-later-records.md)
- [A removed token reads at a validator that is cut off](removed-token-reads-at-a-cut-off-validator.md)
- [A cut-off validator gave a removed token five more minutes at each start](removed-token-still-works.md)
- [A key that had been renewed with no restart outlasted its removal](renewed-key-returns-after-its-removal.md)
- [Replaying readers crowded out writes](replaying-readers-crowd-out-writes.md)
- [Replays get a gateway's lone retries refused (open)](replays-get-a-gateways-retries-refused.md)
- [Replays used up a gateway's share](replays-use-up-a-gateways-share.md)
- [A retired key could test guesses at any trimmed record](retired-key-confirms-a-trimmed-write.md)
- [A retired key could find later writes, and test guesses at their payloads](retired-key-confirms-later-writes.md)
- [A retired key could lower its gateway's report](retired-key-lowers-the-report.md)
- [A retired key could shut its gateway out in a rush](retired-key-starves-its-gateway.md)
- [Writes under a retired key used up the gateway's share](retired-key-uses-the-gateways-share.md)
- [A name that returned kept the former CA](returned-name-keeps-the-former-ca.md)
- [A revoked gateway that repeated one write held all the credit](revoked-gateway-blocks-all-writes.md)
- [A revoked key read its records at a validator that was cut off](revoked-key-reads-at-a-cut-off-validator.md)
- [A revoked key took a merchant off the list for closing a month](revoked-key-settles-a-merchant.md)
- [A revoked key could test guesses at a later write's payload](revoked-key-still-probes-records.md)
- [A slow sender was not cut off on a used TLS connection](slow-tls-sender-is-not-cut-off.md)
- [A restored cluster dated its unconfirmed keys as current](suspended-keys-are-dated-as-current.md)
- [The bound on TLS reset a refused request](tls-guard-resets-a-refused-request.md)
- [An outbox misread a token's file that has an access list](token-with-an-acl.md)
- [The TypeScript client ignored a `key-version:` line that Go reads](typescript-ignores-typed-key-lines.md)
- [An urgent flood sent a few thousand gateways away for too long](urgent-flood-sends-a-few-thousand-away-too-long.md)
- [Beside many silent gateways, an urgent flood silenced the others for a minute](urgent-flood-silences-others-among-many-gateways.md)
- [An urgent flood silenced the other gateways long after it ended](urgent-flood-silences-others-long-after.md)
- [A rolled-back voter forgot a warning that came during its replay](warning-during-a-replay-is-lost.md)
- [A woken leader answered a revoked key](woken-leader-answers-a-revoked-key.md)

## Edges and proxies

- [Through an edge, a healthy cluster read as not founded](edge-calls-a-healthy-cluster-not-founded.md)
- [An edge spared a validator that was busy at its start](edge-spares-a-validator-that-was-busy-at-its-start.md)
- [Behind a proxy, a cluster that was down gave exit code 1](exit-1-behind-a-proxy.md)
- [Over HTTP/2, HAProxy hid a write that committed](haproxy-http2-hides-an-attempt.md)
- [Tails shut all other requests out of the shipped proxies](haproxy-tails-starve-every-command.md)
- [Idle gRPC calls took an edge past its memory](idle-grpc-calls-take-an-edges-memory.md)
- [The nginx file dropped another proxy's mark of a resent write](nginx-drops-the-resent-header.md)
- [A command that nginx had resent took effect, and exited as refused](nginx-hides-a-resent-command.md)
- [A proxy's second try hid its first behind `invalid`](nginx-resend-then-invalid.md)
- [nginx sent commands and backups to a paused validator](nginx-sends-commands-to-paused-validator.md)
- [nginx did not route large writes round a paused validator](nginx-sends-large-writes-to-paused-validator.md)
- [Behind nginx, one paused validator failed a third of all commands](nginx-sends-reads-to-paused-validator.md)
- [On slow disks, commands timed out behind nginx](nginx-times-out-commands-on-slow-disks.md)
- [`weir retention` brought back a limit that had been removed](proxy-brings-a-removed-limit-back.md)
- [A proxy could change the order of an ordered request](proxy-can-reorder-an-ordered-request.md)
- [Resting connections can outgrow an edge's memory](resting-connections-outgrow-an-edges-memory.md)
- [The shipped proxies vouched for a silent one behind them (mended in part)](silent-proxy-behind-a-shipped-one.md)
- [An unregistered gateway held up an edge](unregistered-gateway-holds-up-an-edge.md)
- [`weir write` gave up after ten seconds behind HAProxy, despite `--wait`](write-gives-up-behind-haproxy.md)

## IDs and retention

- [Retention followed a copy of the backup at the same path](copy-at-same-path-moves-retention.md)
- [Retention followed a copy whose newest file needed mending](cut-copy-moves-retention.md)
- [The alert for damage missed the IDs and the saved state](damage-alert-misses-ids-and-state.md)
- [Damage to a trimmed record was never cleared](damage-behind-a-trim-is-never-cleared.md)
- [A damaged voter kept the IDs of writes that a vouch had undone](damaged-voter-keeps-the-ids-of-an-undone-branch.md)
- [If the disks filled during a rush, expired IDs were never freed](disks-that-fill-in-a-rush-never-forget-ids.md)
- [After one failed unlink, a trim's files stayed](failed-unlink-leaks-trimmed-files.md)
- [One ID from a fast clock made new IDs too old](fast-id-makes-fresh-ids-too-old.md)
- [A few stray IDs made every later month `trimmed`](few-stray-ids-fail-every-later-month.md)
- [A trim that a full disk had forgotten stopped a bare majority](forgotten-trim-stops-a-majority.md)
- [A forked folder that lost its checkpoint rejoined with its sealed IDs](forked-folder-with-no-checkpoint-keeps-its-ids.md)
- [On a full disk, a restart just after a trim looked like a lost file](full-disk-doubts-a-trim.md)
- [A validator with no free inode forgot a trim](full-disk-forgets-a-trim.md)
- [One ID that was dated in the future made other IDs of its gateway `too_old`](future-id-makes-others-too-old.md)
- [A raw hash among dated IDs can be called too old](hash-among-dated-ids-is-too-old.md)
- [New writes with hashed IDs were rejected as too old](hash-ids-get-too-old.md)
- [With `--remember-ids 0`, a trim made a reported backlog `too_old`](horizon-passes-a-reported-backlog.md)
- [An ID in a draft's layout of UUIDv7 was in no month](id-of-a-draft-uuidv7-is-in-no-month.md)
- [Overtaken transfers ended too old, and never reached the log](in-flight-becomes-too-old.md)
- [A large trim started over for ever](large-trim-starts-over-for-ever.md)
- [After a trim, `later_from` could name a write from before the position asked](later-from-finds-an-earlier-trimmed-write.md)
- [`later_from` missed IDs that are dated past 2109](later-from-misses-ids-past-2109.md)
- [`later_from` missed later IDs](later-from-misses-ids.md)
- [`later_from` answered `not_found` though a later ID was in the log](later-from-misses-later-ids.md)
- [`later_from` understated a trimmed write's position](later-from-understates-a-trimmed-position.md)
- [A long trim relied on an old reading of the archive](long-trim-relies-on-an-old-reading.md)
- [A lookup says `trimmed` while the validator fetches IDs](lookup-says-trimmed-while-ids-are-fetched.md)
- [A lookup's `too_old` was not final](lookup-too-old-is-not-final.md)
- [Lookups of forgotten IDs used up every gateway's ration](lookups-of-forgotten-ids-use-up-the-ration.md)
- [A lost oldest file became a trim, and spread](lost-oldest-file-becomes-a-trim.md)
- [A lost oldest file read as a trim until a peer was heard](lost-oldest-file-reads-as-trimmed.md)
- [A lost request for entries could stay open](lost-request-for-entries-never-expires.md)
- [One bad byte at a trim made later ranges `trimmed` for good](mended-record-leaves-ranges-trimmed-for-good.md)
- [Once a merge of ID files had found no room, expired IDs were never freed](merge-with-no-room-keeps-expired-ids.md)
- [One merged file kept every expired ID on a full disk](merged-file-keeps-expired-ids.md)
- [With no free inodes, trims deleted nothing while the reserve was held open](no-inodes-hold-a-trim.md)
- [A client with no log ID writes to another cluster that knows its key](no-log-id-believes-another-cluster.md)
- [Old IDs were renewed one at a time](old-ids-are-renewed-one-at-a-time.md)
- [One repeated payment held up a gateway's expiries for half a minute](one-repeat-holds-up-a-gateways-expiries.md)
- [The last records of a quiet log with a backup never expired](quiet-backed-up-log-never-expires.md)
- [Random IDs are refused after a power cut (open)](random-ids-are-refused-after-a-power-cut.md)
- [After `weir restore --all-history`, ranges over the records that came back failed with `trimmed`](ranges-say-trimmed-for-records-that-all-history-brought-back.md)
- [A validator that had copied the log again said `trimmed` for ranges after the trim](rejoined-validator-says-trimmed-for-later-times.md)
- [Repeats of one committed write pinned the backlog for minutes](repeats-of-one-id-pin-the-backlog.md)
- [A restart just after a trim looked like a lost file](restart-after-a-trim-looks-like-a-lost-file.md)
- [A restart beside a fork forgot live IDs](restart-beside-a-fork-forgets-live-ids.md)
- [A validator's restart made a reported backlog `too_old`](restart-makes-a-reported-backlog-too-old.md)
- [`weir retention` deleted without asking after a change of leader](retention-deletes-without-asking.md)
- [Retention relied on an old reading of the archive](retention-relies-on-an-old-reading.md)
- [No trim freed the entries that followed the last record](retention-stops-while-no-record-comes.md)
- [A voter that returned after a vouch kept its index of the undone writes](returning-voter-keeps-the-index-of-undone-writes.md)
- [A sealed ID that was dated ahead makes a backlog `too_old`](sealed-future-id-makes-a-backlog-too-old.md)
- [Calls with short deadlines never left a paused validator](short-deadline-never-fails-over.md)
- [`--skip-trimmed` ended a stop with no record named](skip-trimmed-ends-a-stop-unchecked.md)
- [A tail that had had no record skipped a trim](tail-that-has-had-no-record-skips-a-trim.md)
- [A tombstone that was gathered ahead could pass a reported backlog](tombstone-gathered-ahead-passes-a-backlog.md)
- [A trim in steps forgot its times at a restart](trim-in-steps-forgets-its-times-at-a-restart.md)
- [After a trim of large records, every range by the IDs' time failed](trim-of-large-records-breaks-every-month.md)
- [A trim relied on an old reading of the archive](trim-relies-on-an-old-reading.md)
- [A trim waited half a minute for a paced checkpoint](trim-waits-for-a-paced-checkpoint.md)
- [Retention followed a copy that was broken in two places](twice-broken-copy-moves-retention.md)
- [One failed lookup stranded transfers as `too_old`](unanswered-scout-strands-old-ids.md)
- [`weir write` renewed a line that was trimmed between a proxy's two copies](write-renews-a-line-trimmed-between-copies.md)

## Reading

- [In JavaScript, a bare cursor made a read begin at the start](bare-cursor-reads-from-the-start.md)
- [A reader that committed in a loop crowded out writes](commits-of-readers-crowd-out-writes.md)
- [A hidden resend to another validator reads `refused`](curl-resend-to-another-validator-reads-refused.md)
- [The cursor of a `since` was refused for a narrower range, and taken for a wider one](cursor-of-a-since-is-refused-for-a-narrower-range.md)
- [The cursor of a read with only `since` was taken for an earlier range](cursor-of-a-since-skips-another-range.md)
- [A cursor of another filter skipped records](cursor-of-another-filter-skips-records.md)
- [A damaged last write was cut off as a torn tail](damaged-tail-is-cut-off.md)
- [Behind a proxy that failed lookups, `weir write --wait 0` never wrote](failed-lookup-holds-back-a-write.md)
- [With a filter, `--rewind` did not show where to undo](filtered-rewind-does-not-show.md)
- [A power cut in a vouch turned a torn write into damage](footer-makes-a-torn-tail-damage.md)
- [A page of gateways outgrew the link, and nobody could join](gateway-page-outgrows-the-link.md)
- [A gateway's tail could give a cursor that named no filter](gateways-tail-gives-a-cursor-with-no-filter.md)
- [By default the clients left undated records out of a range](go-client-leaves-undated-records-out.md)
- [gRPC pages took gigabytes while they were built](grpc-pages-escape-the-memory-limit.md)
- [A gRPC tail could not begin on a busy line](grpc-tail-cannot-start-on-a-busy-line.md)
- [Over gRPC, a tail that was catching up made its client's writes time out](grpc-tail-delays-writes.md)
- [A tail over gRPC hung while one follower's disk did](grpc-tail-hangs-on-one-follower.md)
- [A tail over gRPC unpacked gigabytes at once](grpc-tail-unpacks-gigabytes.md)
- [A hidden resend made an outbox pay twice, or cancel a paid transfer](hidden-resend-reads-as-refused.md)
- [A job with a time limit repeated one page for ever](job-with-a-time-limit-repeats-one-page-for-ever.md)
- [Readers that stopped in a rush never caught up](late-readers-never-catch-up.md)
- [A leader whose reads hung refused every retry](leader-whose-reads-hang-refuses-every-retry.md)
- [The answers of HTTP lookups were outside every limit](lookup-answers-escape-the-memory-limit.md)
- [A tail with a `min_position` went on at a validator that was cut off](min-position-tail-outlives-a-cut.md)
- [A name from before an upgrade got 503 from a healthy log, where its repeat got 202](name-behind-a-search-gets-503.md)
- [Once the validators are upgraded, a reader of 0.4.0 never sees the end of a range](old-range-readers-never-finish.md)
- [One stale address of a name ended every tail in an outage](one-stale-address-ends-a-tail.md)
- [An outage left undated records, which failed every read by time](outage-leaves-undated-records.md)
- [One pause made the leader take its lookups for slow](pause-passes-for-slow-lookups.md)
- [A worker's cursor passed lines that were not yet on its disk](power-cut-loses-what-tail-wrote-to-a-file.md)
- [A probe whose request is being read looks stalled](probe-that-is-being-read-looks-stalled.md)
- [A range over HTTP returned the same empty page for ever](range-over-http-never-advances.md)
- [`weir read` failed on a thin line by reading ahead](read-ahead-fails-on-a-thin-line.md)
- [A second of failed reads at a start dropped an intact log](read-outage-at-start-drops-the-log.md)
- [Failed reads at a start cut the outbox's journal short](read-outage-at-start-empties-the-journal.md)
- [A healthy majority elected nobody after a name was used again](readded-name-blocks-election.md)
- [Two of three voters stayed without a leader after a name was used again](readded-name-blocks-majority.md)
- [Readers unseated a leader that had one core](readers-unseat-a-leader-with-one-core.md)
- [A validator said that it was ready while writes waited for rejoins](ready-while-writes-wait-for-rejoins.md)
- [A leader that returned with an uncommitted tail was called forked](returning-leader-with-a-tail-is-called-forked.md)
- [Go's `Write` returned nil for payloads that it never sent](reused-go-entry-reads-committed-unsent.md)
- [A rolling reboot of a quiet log left a minute's records undated](rolling-reboot-of-a-quiet-log-leaves-undated-records.md)
- [The scrub read only the page cache](scrub-reads-only-the-cache.md)
- [A second tail kept a hung one waiting](second-tail-keeps-a-hung-one-waiting.md)
- [A resend that stalled on its way was answered `refused`](stalled-resend-reads-as-refused.md)
- [After a salvage, an outbox's check of its folder took minutes](start-searches-past-each-record.md)
- [The status was green while no gateway could write](status-page-is-green-while-no-gateway-can-write.md)
- [After a clean stop, `weir tail --consumer` repeated a whole page that its reader had handled](stopped-tail-repeats-a-whole-page.md)
- [A tail's cursors passed an undated record before it was counted](tail-cursor-passes-uncounted-records.md)
- [`weir tail` ignored a signal while its pipe is full](tail-ignores-a-signal-while-its-pipe-is-full.md)
- [A tail kept to a dead address for 30 s](tail-is-slow-to-follow-a-name.md)
- [A restarted tail appended to half a line](tail-joins-two-records-after-a-full-disk.md)
- [A tail misjudged what its pipe's reader was waiting for](tail-misjudges-what-its-reader-waits-for.md)
- [Over HTTP, each page of a tail said that the log ended there](tail-pages-claim-the-end.md)
- [A worker's cursor passed the last read of a reader that hung](tail-passes-the-last-read-of-a-stalled-reader.md)
- [A worker's cursor passed records in its reader's buffer](tail-passes-what-its-pipes-reader-never-handled.md)
- [`weir tail --consumer` repeated what a slowed reader had long handled](tail-repeats-what-a-slowed-reader-has-handled.md)
- [`weir tail --consumer` saved its cursor past unread records, if its pipe was a socket](tail-saves-its-cursor-past-a-socket.md)
- [`weir tail --consumer` saved its cursor past records that were still in its pipe](tail-saves-its-cursor-past-its-pipe.md)
- [On a thin line a tail never got past a large record](tail-stuck-on-a-large-record.md)
- [Tails that shared an output cut into each other's lines](tails-that-share-a-file-tear-lines.md)
- [A TypeScript entry read `refused` while its call went on](typescript-entry-in-flight-reads-refused.md)
- [The TypeScript client's lookups used up every file](typescript-lookups-use-up-every-file.md)
- [A follower that woke moved a cursor back](woken-follower-moves-a-cursor-back.md)
- [A wrong clock leads a writer back to an old cluster](wrong-clock-leads-a-writer-back-to-an-old-cluster.md)

## Status and alerts

- [The alert for damage missed a bad sector](damage-alert-misses-a-bad-sector.md)
- [`weir status --gateway` printed its lines as one](gateway-status-prints-backslash-n.md)
- [A validator that is removed under load reported a backlog for ever](removed-validator-reports-a-backlog-for-ever.md)
- [The short status gave exact sizes](short-status-gives-exact-sizes.md)
- [One repeated write kept `WeirCommitsStalled` silent](stall-alert-silenced-by-retries.md)
- [`weir status` called a change of leader an outage](status-calls-a-handover-an-outage.md)
- [The status said "taking writes" while nothing committed](status-fine-while-disks-hang.md)
- [The status counted too few waiting writes as a rush began](status-undercounts-as-a-rush-begins.md)
- [A growing backlog was called steady while the disks were full](waiting-is-called-steady-while-disks-are-full.md)

## Overload

- [Some messages said to run a command that was not whole](advised-commands-are-refused.md)
- [A catch-up held a rush to a calm day's guess](catch-up-holds-a-rush-to-a-calm-days-guess.md)
- [A catch-up turned fair shares off](catch-up-turns-fair-shares-off.md)
- [A change of leader took the first guess at capacity as proved](change-of-leader-proves-a-guess-at-capacity.md)
- [Writes that compress well earned credit for writes that do not](compressible-writes-inflate-credit.md)
- [The cure for `not_shared` gave `emptied`](cure-for-not-shared-gives-emptied.md)
- [A validator answered `refused` for a write that was pending in its own log](curl-is-refused-for-a-write-in-the-validators-log.md)
- [A cut inside a far region still stalled a rush, for 5 to 18 s](cut-inside-a-far-region-still-stalls-a-rush.md)
- [A cut link inside a far region stalled a rush](cut-link-inside-a-far-region-stalls-a-rush.md)
- [`--drop-from-damage` refused the only survivor](drop-from-damage-refused.md)
- [Duplicates lowered the pace of new writes](duplicates-pace-new-writes-down.md)
- [A large bound stopped every write](large-bound-stops-every-write.md)
- [Weights far from 1 switched fairness off](large-weights-defeat-fairness.md)
- [Small writes kept a large one out at the smallest bound](large-write-starves-at-a-small-bound.md)
- [Very large writes crowd out light gateways](large-writes-crowd-out-light-gateways.md)
- [Large writes shut out an urgent gateway](large-writes-shut-out-an-urgent-gateway.md)
- [A bound near 2⁶³ bytes hid a full disk](largest-bound-hides-a-full-disk.md)
- [In a rush, a move of the leader was refused](leader-move-is-refused-in-a-rush.md)
- [Light gateways were refused as the disks slowed](light-gateways-are-refused-as-disks-slow.md)
- [Light gateways that sent batches were refused as over their share](light-gateways-that-batch-are-refused.md)
- [One follower without its far links stalled a rush](one-follower-without-far-links-stalls-a-rush.md)
- [One large request hid overload](one-large-request-hides-overload.md)
- [Earlier attempts at three bugs of overload](open-bugs-of-overload.md)
- [Gateways were held back after very slow disks had recovered](pace-stays-low-after-slow-disks-return.md)
- [A pause as a rush began gave timeouts](pause-as-a-rush-begins-gives-timeouts.md)
- [A jump in load is refused on disks that ration syncs (open)](refusals-under-capacity-on-rationed-syncs.md)
- [A repeat at the end of an ordered request multiplied a share](repeat-at-the-end-multiplies-an-ordered-share.md)
- [The rerun of `weir write` called a committed line `refused`](rerun-calls-a-renewed-line-refused.md)
- [Resends started a rush that starved their own lookups](resends-start-a-rush-that-starves-them.md)
- [A restart brought back a backlog that had drained](restart-brings-back-a-drained-backlog.md)
- [Retries crowd in just after a rush](retries-crowd-in-after-a-rush.md)
- [A rush on very slow syncs times out instead of being refused](rush-on-very-slow-syncs-times-out-unrefused.md)
- [A busy writer of the same name held up a restarted outbox](shared-name-holds-a-restart.md)
- [A slow start held a rush low through a catch-up](slow-start-holds-a-rush-through-a-catch-up.md)
- [Slow syncs refuse a light load of large writes](slow-syncs-refuse-large-writes.md)
- [Very slow syncs trapped capacity at its floor](slower-syncs-trap-capacity-at-its-floor.md)
- [A wiped validator stops gaining in a rush](wiped-validator-stops-gaining-in-a-rush.md)

## Consensus and disks

- [A seed that destroys one disk too many](a-seed-that-destroys-one-disk-too-many.md)
- [A validator acknowledged writes after one of its files was deleted](acknowledges-after-a-file-is-gone.md)
- [An answer that needed no sync passed a missing file](acknowledges-with-no-sync-after-a-file-is-gone.md)
- [A bad last block stopped every repair in its file](bad-last-block-stops-every-repair-of-a-file.md)
- [A bare majority with one slow disk elected nobody](bare-majority-with-a-slow-disk-elects-nobody.md)
- [A clone of a live validator served its records](clone-serves-records.md)
- [A command waited for a replaced leader](command-waits-for-a-replaced-leader.md)
- [Damage to the end of both journals gave no notice](damage-to-both-journals-ends-gives-no-notice.md)
- [A deleted marker turned a restart into a reboot](deleted-marker-turns-a-restart-into-a-reboot.md)
- [A deposed leader said that it leads](deposed-leader-answers-move-leader.md)
- [An emptied voter waited for a removed one after a power cut](emptied-voter-waits-for-a-removed-one-after-a-power-cut.md)
- [A paused leader made an outbox run out of files](exits-out-of-files-in-a-stall.md)
- [Far followers never called a gateway or a token unknown](far-follower-never-says-unknown-gateway.md)
- [A leader over 200 ms away left the other validators refusing every write](far-leader-no-sessions.md)
- [With a far leader, the main site refused every write](far-leader-opens-no-sessions.md)
- [`weir write --file` succeeded although its file had been rewritten](file-changes-under-write.md)
- [Files were taken as they were saved](files-as-saved.md)
- [Cancelled payloads took an outbox's files past twice its limit](files-outgrow-the-limit.md)
- [The test of five leader changes counted writes that were never sent](five-leader-changes-counted-unsent-writes.md)
- [A snapshot that forgot only an election can stop the cluster](forgotten-election-stops-the-cluster.md)
- [A fork in which both sides held one term went unseen](fork-in-one-term-goes-unseen.md)
- [A forked voter brought back the lost branch's members](forked-voter-brings-back-its-members.md)
- [Three of seven validators on old snapshots forked the log](former-members-ignore-the-peers-in-their-files.md)
- [A nearly full follower blocked a rebooted one](full-follower-blocks-a-rebooted-one.md)
- [A follower with a full disk held up `weir write` (mended in part)](full-follower-fails-weir-write.md)
- [A nearly full follower leaves commits to a voter whose disk hangs](full-follower-waits-for-a-hung-one.md)
- [A nearly full third voter stops commands after a restore](full-third-voter-stops-commands.md)
- [On slow disks, a leader whose disk hung failed to hand over](handover-fails-again-and-again.md)
- [A healthy leader handed over to a follower with a slow link](handover-to-a-slow-follower.md)
- [A healthy leader blamed its disk when every disk's syncs took 2 s](healthy-leader-blames-its-slow-syncs.md)
- [A hung leader on slow disks stays for over five seconds (open)](hung-leader-outstays-five-seconds-on-slow-disks.md)
- [Files that were joined on Windows committed wrong records](joined-files-commit-wrong-records.md)
- [Joined files still committed wrong records](joined-files-still-commit-wrong-records.md)
- [A large write never committed through a follower on a thin link](large-write-ends-a-thin-followers-session.md)
- [A large write waited 39 s at a paused validator](large-write-waits-39s-on-a-paused-validator.md)
- [The last voter forgot a removal that its status had shown](last-voter-forgets-a-removal.md)
- [On slow disks, a stopping leader left before its successor led](leader-exits-before-its-successor-leads.md)
- [A leader gave way when every validator was short of cores](leader-gives-way-when-all-are-short-of-cores.md)
- [A leader that loses packets keeps the lead](leader-that-loses-packets-keeps-the-lead.md)
- [A learner that had lost its oldest file was promoted](learner-without-its-oldest-file-is-promoted.md)
- [A data folder behind a symbolic link still acknowledged after a move](linked-folder-still-acknowledges.md)
- [The status said that a region could stop while it alone linked the others](margin-ignores-links-between-the-other-regions.md)
- [A marker had seen a loss, and the cluster went on](marker-knows-of-a-loss-and-the-cluster-goes-on.md)
- [A voter that was mended elected a former host](mended-voter-elects-a-former-host.md)
- [`weir leader move` waited for a handover that had been given up](move-of-the-lead-waits-for-a-handover-that-was-given-up.md)
- [A move onto a removed validator's host stopped every renewal](move-onto-a-removed-host-stops-every-renewal.md)
- [A new validator on a removed one's host got other ports](new-validator-on-a-former-host-gets-other-ports.md)
- [After a restore of all history, nobody could join while a voter was down](no-join-after-all-history-while-a-voter-is-down.md)
- [A healthy majority had no leader long after a stall](no-leader-long-after-a-stall.md)
- [An old copy was missed after the validators restarted](old-copy-missed-after-validators-restart.md)
- [An outage made an outbox skip the check of its folder](old-folder-check-skipped-in-outage.md)
- [A healthy leader handed over to a follower whose link had narrowed](old-trial-unseats-a-healthy-leader.md)
- [One slow moment shrank a follower's syncs for good](one-slow-moment-shrinks-a-followers-syncs-for-good.md)
- [A short outage of shared storage during a start cost every vote](outage-at-start-costs-every-vote.md)
- [With data=journal, an outage still passed for bad sectors](outage-passes-for-damage-with-data-journal.md)
- [A pause of the whole host caused an election](pause-of-a-host-causes-an-election.md)
- [A peer that never joined stopped a restart](peer-that-never-joined-stops-a-restart.md)
- [A power cut undid the last file that a command had written](power-cut-undoes-a-commands-last-file.md)
- [After a power cut in a rush, a region falls behind again (open)](region-falls-behind-again.md)
- [A rejoin beside a full minority stopped all commits](rejoin-beside-full-disks-stops-all-commits.md)
- [A rejoin was stuck behind its own set-aside files](rejoin-stuck-behind-its-own-set-aside-files.md)
- [A removal left no healthy majority](removal-leaves-no-healthy-majority.md)
- [A restarted member believed a removed validator](removed-validator-is-believed.md)
- [A replica ignored voters whose names came back while it was down](replica-ignores-names-that-came-back.md)
- [A replica kept its set-aside files for ever](replica-keeps-set-aside-files-for-ever.md)
- [Resends wait after a power cut in a rush (open)](resends-wait-after-a-power-cut.md)
- [A restarted leader sets the outboxes' turns back](restarted-leader-sets-the-turns-back.md)
- [A restarted validator forgot its fork](restarted-validator-forgets-its-fork.md)
- [A voter on a snapshot of its disk erases acknowledged writes](rolled-back-voter-erases-writes.md)
- [Two of three voters elected nobody after they had heard of a removal](roster-known-before-its-commit.md)
- [A silent validator hid that a rotation had taken effect](rotation-beside-a-silent-validator-still-shuts-its-gateway-out.md)
- [In regions, the runbook's removal of a validator left every other unable to start](runbooks-removal-stops-every-start-in-regions.md)
- [The scrub held a disk that had suddenly slowed](scrub-holds-a-slow-disk.md)
- [The scrub left damage that cost the vote at the next start](scrub-leaves-a-damaged-header.md)
- [The simulation forgot a lost oldest file, and destroyed more than a minority](simulation-forgets-a-lost-oldest-file.md)
- [After a power cut, a bare majority was slow to elect a leader](slow-election-after-a-power-cut.md)
- [A leader whose link slows by degrees keeps the lead](slow-leader-keeps-the-lead.md)
- [One slow voter made every unanimous election time out](slow-voter-stops-every-election.md)
- [In a rush, slower syncs went unnoticed for five minutes](slower-syncs-go-unnoticed.md)
- [The marker of a former disk condemned the newest folder](stale-markers-condemn-current-folders.md)
- [A validator panicked when clients gave up on queued writes](stale-queue-panics-the-validator.md)
- [A validator that started during a renewal exited](start-during-a-renewal-exits.md)
- [A voter stayed behind after a power cut](straggler-after-a-power-cut.md)
- [A leader kept choosing a successor that could not hear it](successor-that-cannot-hear-the-leader.md)
- [A power cut emptied an archive that had been moved to a FUSE volume](syncfs-does-nothing-on-fuse.md)
- [With every link at 0.5 Mbit/s, nine validators commit almost nothing (open)](thin-links-commit-almost-nothing.md)
- [One line that was too large for a proxy held up a whole file](too-large-line-holds-up-the-file.md)
- [Trust that was given for one start lasted for ever](trust-given-for-one-start-lasts-for-ever.md)
- [Two peers that are no members stop a restart (open)](two-peers-that-are-no-members-stop-a-restart.md)
- [Upkeep stalled commits after a power cut](upkeep-stalls-commits-after-a-power-cut.md)
- [A voter that died as a name came back joined no later majority](voter-misses-a-name-added-again.md)
- [A voter that had missed a unanimous election later elected a former host](voter-that-missed-a-roll-votes-for-a-former-host.md)
- [After a power cut, a run of `weir write` could never be finished](write-cannot-finish-after-a-power-cut.md)
- [`weir write` trusted a note whose sync had failed](write-trusts-a-note-that-failed-to-sync.md)
- [A byte that was zero by chance hid damage to the last write](zero-at-a-sectors-end-hides-a-bad-byte.md)
- [On slow disks, one writer's zeros left most writes unknown](zeros-make-slow-syncs-answer-nothing.md)

## Clients and commands

- [One balancer that led to two clusters moved a writer back](balancer-to-two-clusters-moves-a-writer-back.md)
- [After a restore, a stream of commands held up a promotion, and all writes with it](commands-starve-a-promotion.md)
- [Ctrl-C on a pipeline sometimes counted as success again](ctrl-c-on-a-pipeline-exits-0-again.md)
- [Ctrl-C on a pipeline sometimes counted as success](ctrl-c-on-a-pipeline-exits-0.md)
- [Gateways that had drained stayed in the status with writes waiting](drained-gateways-stay-silent.md)
- [A fresh command was rejected as late after a change of leader](fresh-command-rejected-as-late.md)
- [From gateway 2,097,152 on, a salvage let an ID commit twice](gateways-past-two-million-get-no-limit.md)
- [Ctrl-C with `--grpc` often exited with 1](grpc-ctrl-c-exits-1.md)
- [gRPC clients kept dead connections for 16 minutes](grpc-keeps-dead-connections.md)
- [Over gRPC, the largest write did not pass a thin line with a long queue](grpc-large-write-stalls-on-a-queued-line.md)
- [gRPC frames of one byte took 48 times what they were charged](grpc-small-frames-take-memory.md)
- [A client that shut down its sending side got no answer](half-closed-client-gets-no-answer.md)
- [`gateway import` dropped gateways above the header](import-drops-rows-above-header.md)
- [A job's name with an accent could be two jobs](job-name-with-an-accent-doubles.md)
- [A large job's later lines were dated in the next month](large-job-spills-into-the-next-month.md)
- [Over gRPC, a very large write or record never passed a thin line](large-records-never-pass-a-thin-line-over-grpc.md)
- [A late rerun of `weir write` gave up on a healthy cluster, and exited with 130](late-rerun-exits-130.md)
- [A list shows a command whose answer is held back](lists-show-a-command-on-two-of-five.md)
- [In a storm of retries, new writes were refused with the resends](new-writes-pass-for-resends.md)
- [An outbox wrote a whole notice anew for each line](notice-is-written-anew-for-each-line.md)
- [One large write stalled its gateway](one-large-write-stalls-its-gateway.md)
- [An ordered outbox did not name a transfer that was too large](ordered-oversize-not-named.md)
- [An ordered request was answered committed, refused, refused, committed](ordered-results-are-no-prefix.md)
- [One command made an entry that no link could carry](oversized-command-stops-the-cluster.md)
- [`weir write` committed half of a pipe's first line](pipe-commits-half-a-first-line.md)
- [Plain lines inside a UTF-16 file committed wrong records](plain-lines-inside-utf-16-commit-wrong-records.md)
- [Rubbish in every copy of the last write erased it](rubbish-in-every-copy-of-a-write.md)
- [`weir write` holds back a first line of one character](short-first-line-waits-in-a-pipe.md)
- [A silent connection to the gRPC port delayed an exit by 10 s](silent-grpc-connection-delays-exit.md)
- [A flood of single writes crowds out light gateways' batches (open)](single-writes-crowd-out-batches.md)
- [Stalled clients shut the probes out](stalled-clients-shut-the-probes-out.md)
- [A suspended `weir write` hung the gateway's other runs](stopped-write-hangs-the-others.md)
- [A job with a time limit repeated a slow record for ever](timed-job-with-a-slow-handler-repeats-one-record-for-ever.md)
- [A second job with the same text passed for the first one's rerun](two-jobs-count-as-one.md)
- [The TypeScript client called a healthy cluster unreachable](typescript-calls-a-healthy-cluster-unreachable.md)
- [The TypeScript client's large write never committed on a thin line](typescript-large-write-never-fits-a-thin-line.md)
- [`weir write` dropped its note after a relayed rejection](write-drops-its-note-after-a-relayed-rejection.md)
- [`weir write` took the death of a pipe's writer for the end of its input](write-exits-0-when-its-pipes-writer-dies.md)
- [`weir write` gave up after up to twice `--wait`](write-gives-up-late.md)
- [`weir write` stopped looking at other runs after its first line](write-ignores-runs-after-its-first-line.md)
- [`weir write --wait 3s` took 10 s](write-outwaits-its-wait.md)
- [`weir write` gave a new ID to a line that a proxy may have committed](write-renews-a-relayed-line.md)
- [An empty flag counted as one that was not given](write-takes-empty-flags-as-unset.md)
- [The write routes ignored unknown parameters](writes-ignore-unknown-parameters.md)

## Tests and the lab

- [The drill and the timed tests failed when their host paused](tests-fail-when-their-host-pauses.md)
- [Three seeds in which the simulation's own checks were wrong](three-seeds-that-the-checks-misjudged.md)

## The rest

- [A test's validator found its reserved port in use](a-reserved-port-was-taken.md)
- [A passing failure beside a paused validator used up `--wait`](added-questions-are-spent-at-once.md)
- [Commands were carried out while the endpoints were split between two logs](admin-acts-on-an-even-split.md)
- [One bad bit in an append of 0.3.0 passed for a tear again](bad-bit-in-an-old-append-passes-for-a-tear.md)
- [A reader with a bare position went on in another history when a restore was replaced](bare-position-passes-into-another-history.md)
- [Eleven places where the manual of 0.3.0 contradicted itself](contradictions-in-the-manual.md)
- [An outbox did not report that a restore had put its repeats out of order](disorder-of-repeats-goes-unreported.md)
- [Two final answers came from an unconfirmed state](final-answers-came-from-an-unconfirmed-state.md)
- [`weir write --wait 3s` failed where its first question took 1.8 s](first-question-is-cut-short.md)
- [The scripts that first showed the bugs of 0.3.0, run again](first-scripts-run-again.md)
- [A former host applied an entry that had been overridden](former-host-commits-an-overridden-entry.md)
- [`weir found`, run again, founded a second log](found-again-makes-second-log.md)
- [A restore with `--gone` missed an idle old cluster](gone-misses-an-idle-old-cluster.md)
- [Ages over 292 years were shown wrongly](huge-ages-are-shown-wrongly.md)
- [Idle connections keep their buffers](idle-connections-keep-their-buffers.md)
- [A `weir write` that was killed as it ended was doubled by its repeat](killed-after-its-note-is-gone.md)
- [A folder's lock did not reach other hosts](lock-does-not-reach-other-hosts.md)
- [New addresses in `peers` worked until the first pause](new-addresses-work-until-the-first-pause.md)
- [The weir of 0.2.0 reported a limit as removed, and it went on deleting](old-weir-leaves-a-limit-on.md)
- [A stream of oversized transfers kept an unordered outbox from going back](oversized-stream-starves-a-retry.md)
- [A pause dated a peer's last message in the future](pause-dates-a-message-in-the-future.md)
- [A pause of a validator's own process ended its sessions](pause-of-a-host-ends-its-sessions.md)
- [One paused validator and one dead one used up a short `--wait`](paused-and-dead-outlast-a-short-wait.md)
- [A pod that changed nodes was taken for the same host](pod-that-changes-nodes-is-taken-for-the-same-host.md)
- [Under Podman, a sole voter missed a new mount](podman-hides-a-remount.md)
- [Silent connections shut out the probes, past the limit on connections](probes-fail-past-the-connection-limit.md)
- [Putting lost transfers again kept an outbox from sending](putting-lost-again-stops-all-sending.md)
- [A gateway whose weight was put back stayed shut out](raised-weight-stays-shut-out.md)
- [Old snapshots forked the log, if the newcomers had names that were once removed](returned-names-are-not-waited-for.md)
- [A request that stalled inside its headers got a final 400](stalled-headers-get-a-final-400.md)
- [A stalled `PUT` got a final 400, and was then paid](stalled-repeat-gets-a-final-malformed.md)
- [A graceful stop saved only what had been applied](stop-saves-only-what-was-applied.md)
- [An undone move lent its number to the next](undone-move-lends-its-number-to-the-next.md)
- [The shipped unit forbade `mincore`](unit-forbids-mincore.md)
