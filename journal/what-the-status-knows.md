# The status says which outboxes it speaks for

**Problem.** Operators close a month by the status, and it could say that nothing waits when it did not know. An outbox that was empty when it was cut off left the list once the validators had restarted. A write that hung on its way was in no report for eight minutes. Copies of one folder overwrote each other's reports.

## Restarts

| Option | Against it |
| --- | --- |
| List each outbox in the replicated state | A million more registrations, and a restore forgets some. |
| Each validator saves its table | 32 MB a save, and a crash loses what came since. |
| **Validators copy each other's tables, and say how far back they remember** | A restart of a majority forgets the quiet outboxes, though the status then says so. |

The last was built first, and [the second was added](bugs/status-forgets-waiting-transfers-in-a-restart.md). The others would need its statement too, since no list holds an outbox that has never been heard.

A validator claims a memory only if half of the voters have it. One that was paused while all the others restarted has an old table with a hole in it. `TestNoValidatorClaimsToRememberAnOutboxThatItLacks` mixes restarts and partitions.

Copying first began with the next summary, up to 250 ms after a start. On real processes a rolling restart outran that, so it now begins at the next tick.

An empty outbox is passed on when it is first heard, and then every two minutes: about 25 KB a second on each link for a million (calculated). Looking for the oldest reports takes the loop 0.35 ms, four times a second, with a million rows (measured on a busy machine).

## Hung writes

A report leaves out what is under way, or every request would need a second one to say that it has ended. Both clients now look once a second, while a call is open, for a write that is five seconds old. They check in only if the cluster may believe that nothing waits, or once a minute, so a rush adds few check-ins.

## Copies

| The source follows from | Against it |
| --- | --- |
| The folder's bytes | A copy hides its original. |
| Also its inode and birth time | An image of the disk still does. |
| Each start, which retires the one before | A copy retires an original that is cut off. |
| **Also its path and the host's name** | A moved folder, or a container with a new name, leaves a row for the operator to forget. |

A move cannot be told from a copy, and only the last choice errs towards showing too much.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

`Waiting` includes transfers that are `lost` or `too_old`, since the log may lack them. A gateway can lie, so once one makes over half of the total, the status also gives the figures without it. The line leaves out three things:

- **An outbox that has stopped sending** moves to the row `Silent` after 5 seconds, or 2 minutes in a rush. If it is gone for good, have its transfers put again, and run `weir gateway forget-outbox`.
- **An outbox that is cut off** may have taken transfers since it last reported none. `Reports` names those that have been quiet for longest, and can overstate an age by three minutes. `weir status --unsettled TIME` lists them all.
- **A crash of a majority can lose the newest reports.** A restarted validator copies the reports from the others, and adds those that it saved. It saves them as it stops, and every 5 seconds, or about every 35 with 35,000 outboxes. After a majority restart at once, `Unknown` counts from then.

An outbox reports under a new number if its folder moves or its host is renamed, and withdraws the backlog that it reported under the old one. A move looks just like a copy, so the old number stays among the quiet outboxes until you forget it. Give a container a fixed host name. Up to 256 outboxes of one gateway are counted separately.

Refusals cover only the validator that answered. Gateways that keep to their pace are seldom refused, so few refusals do not mean that a rush is over. `weir status` names the gateways that are refused most. It leaves out forgeries and replays, which validators estimate from samples.
