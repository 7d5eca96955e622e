# A worker names its epoch

This replaces the second of the two limits in [the entry on consumers](consumers.md#a-stopped-shard-needs-its-workers-word).

When [a restore on other hosts is given up](bugs/abandoned-restore-on-other-hosts-goes-unnoticed.md), the old folders hold the same bytes as after an outage. Only the worker has seen both logs. With no cursor it stores nothing, so the witness must be in its configuration.

| Option | Verdict |
| --- | --- |
| The token, which a restore replaces | It costs nothing, but the operator who goes back hands out the old tokens as a matter of course, and a restore may keep a token. |
| The client remembers the epoch | A worker must be ended before its work is undone, and a file does not outlast a container. |
| The client's `Config.Epoch` | Writers change that by themselves. |
| Every claim names the present epoch | It is sound, but each reboot of a sole voter would need every worker's configuration changed. So would the upgrade of any log that has had a restore. |
| A claim names the last restore's epoch, or a later one | Chosen. |

An epoch that begins inside the log leaves no old folders, so it asks for no change. Nor does an undated one, which an earlier release began, and whose workers are already running. The check is the validator's, and needs no level.

The epoch is judged before the stop, so a worker's first error after a restore tells its operator to set it, before any answer has said what to undo. A consumer that is added after the restore must name it too, since the old log may have one of that name from after the backup.

Kafka's protocol has no field for it, and groups were at first left out, so [they still skipped](bugs/abandoned-restore-makes-a-kafka-group-skip.md). A client now names it in its SASL user name, which every client lets its user set. The port checks each join, commit and request for offsets, since one claim serves the whole group. A commit's metadata would not do, since the old log never sees it.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A cursor holds only for its own shard and number of shards, and any other refuses it with `consumer_stopped`. To change that number, bring every worker to one position, remove the consumer, and add it under the same name with `--from` the next position. Each new shard then refuses a cursor at any other.

After a restore or a forced recovery, a worker with no cursor of its own must name the new epoch, as `Worker.Epoch`, `--epoch`, the claim's `epoch` or a Kafka client's user name. Set it before you undo any work. It holds until the next of those, since a vouch needs no change.

Give the cursor of the highest record whose work the worker still holds, or that record's Kafka headers as `--position` and `--epoch`. If the log has lost that record, the command says what to undo first. Some records may come again. A worker that cannot tell must read again, with `--from`. That is not checked, so if the worker has followed a restore that was given up, go back to where that restore began. The answer always says after which position the worker must undo its work.

A worker with its own cursor is never told to undo work that the log could not give it again, as when one backup is restored twice and the log has been trimmed. It ends with `consumer_stopped` instead. Undo what follows the highest record that its books and the log share, and store the error's cursor with that position.

If you abandon a restore that took writes, and start the old data folders again, they wait for a vouch, as their status says. The new epoch stops the shards. Each host remembers the restore in a folder beside its data, such as `/var/lib/weir/v1-host`, which the validator must be able to write. Other hosts know nothing of it, and nor does one whose whole volume is replaced and that has rebooted. A worker that names the abandoned epoch then ends with `consumer_stopped`. Move its shard back to where the restore began, and only then change its epoch.
