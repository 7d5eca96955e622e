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
