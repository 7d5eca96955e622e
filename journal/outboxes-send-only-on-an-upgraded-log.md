# An outbox sends only on an upgraded log

This replaces [the turns of old and new outboxes](old-and-new-outboxes.md).

## The problem

An outbox of release 0.4.0 gave each transfer an ID of its own. To run beside one, later outboxes searched the log for such IDs and compared payloads, on the word of `--old-outboxes-stopped` or without it. That took five files of 646 lines, a dozen bugs had been fixed in them, and four were open. Two of those paid twice.

## The decision

An outbox sends nothing below level 5, so the upgrade from 0.4.0 is offline. The log states when it shut the old outboxes out, and each folder answers `too_old` for the unknown names up to then. Nothing is searched, and every 410 has its void.

We kept the rows that wait for their names. Calling an old backlog `too_old` would save about 80 lines, but callers would have to pay each transfer anew. As it is, a repeated `PUT` sends it.

## Names that a fast clock has dated past the upgrade

The bar compares a caller's time with the log's, so it misses these. Only the reference shows that one is a repeat, and only the upgraded folder has that.

| Option | Why not, or why |
| --- | --- |
| Compare payloads with the last old payments | It needs the search, and turns down a new sale with an earlier one's payload. |
| Move every folder's bar a few minutes on | It misses a wrong time zone, and turns down those minutes' sales at the only outbox. |
| Put a void for each old reference in the log | That is a day's payments again, and a replica cannot tell when they are all there. |
| Give every folder the old references | It needs a command that merges folders, for one day of one upgrade. Copying the folder does the same. |
| **A folder without old rows takes no new transfer for a day** | Chosen. It takes about 20 lines, and the upgraded folder pays at once. |

The cost falls on a gateway whose first outbox starts within a day of the log's upgrade from 0.4.0, since the outbox cannot tell that from a new replica. It says why, and until when. During that day it takes no name at all, however far ahead that is dated. [Two cases remain.](bugs/fast-clocks-repeat-at-another-old-folder-pays-twice.md)
