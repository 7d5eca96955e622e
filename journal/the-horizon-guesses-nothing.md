# The horizon guesses nothing

## Backlogs

With `--remember-ids 0`, a trim could make a waiting transfer `too_old`. Release 0.6.0 spared the IDs of gateways whose outboxes reported a backlog. That took three fixes and left three bugs open, since a report has no time of creation, does not outlast a restore, and is not sent by an outbox that is out of reach.

| Option | Standing |
| --- | --- |
| Put the time of creation in reports, and reports in backups | On paper. It changes two formats, and an outbox that is cut off is still not spared. |
| Remember for at least six hours, which was the longest backlog that was spared | On paper. An outage that begins in the evening outlasts it. |
| **Remember for at least a day, outside labs** | Built. A limit is never above the date at which its records were trimmed, so only a write that is over a day old can be `too_old`. The sparing is deleted. |

The price is 53 GB at 25,000 writes a second, and the sealing that a short retention then does in a rush. An operator whose disks are full can no longer free the last day's IDs. Level 6 raises a lower setting, by reading it as a day, so an old log replays as it ran.

IDs that the horizon had passed before level 6 are no longer spared during the upgrade. So the changelog asks for the setting to be raised first.

## IDs of the future

A salvage that had lost trimmed IDs barred them with limits, which reached at most ten minutes ahead. An ID that was dated later could commit twice.

| Option | Standing |
| --- | --- |
| Refuse a new ID until its date is within five minutes | Tried in a prototype, where the script's write was refused. But commits would then depend on clocks, which no promise does: a majority that is six minutes slow stops all payments, and the simulation plays such spells. A gateway that sends local time as UTC would be paid hours late. It also does nothing for IDs that are stored already. |
| Raise the limits to the latest lost ID | Tried for 0.6.0. It stops every gateway until that date. |
| **Bar the spans of time in the manifest's summaries** | Built. The replicated state holds up to 256 spans. A log that was never salvaged pays one test for nil with each write. |

Limits now reach only the latest lost ID that is no later than the log's last date, so new writes are no longer barred for ten minutes. Dividing at the present time was tried first, but a repeat of an interrupted salvage keeps its limits, and would have left a gap before its spans. A lookup of a barred ID must not raise its gateway's limit, as other lookups that answer `too_old` do, or it would stop that gateway.

A summary names no gateway, so a span bars every gateway that the log had. It is a millisecond for a stray ID, and as long as the lost stretch for a clock that was always fast. If one object had more than eight scattered dates, its summary joins them, and the span can be wide. The salvage prints each span, and a gateway that is added later is not barred. A backup of the first format has each gateway's highest time instead, which becomes that gateway's limit.

`--accept-doubles` stays, but is no longer needed where the summaries show only UUIDv7s. To do without it, a log would have to refuse every random ID for good after such a salvage, which stops those gateways until they are rewritten. Without the flag the salvage refuses, so the default doubles nothing.

The stand-ins for lost records are now voids, so a reader that knows nothing of salvages moves no money for them.
