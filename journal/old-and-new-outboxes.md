# Old and new outboxes take turns

This is replaced by [an offline upgrade](outboxes-send-only-on-an-upgraded-log.md).

## The problem

An outbox of release 0.4.0 gives a transfer an ID of its own, and a later one derives the ID from the transfer's name. A caller that put one transfer at both, during an upgrade, had it paid twice. It can happen in two ways:

1. The old outbox pays it, before or after the new one does.
2. It waits in the old folder, which is upgraded later and then sends it under its old ID.

Validators of 0.4.0 cannot stop either, and an old outbox that is cut off leaves no trace. So below level 4 no program can know that it is safe to send.

## The options

| Option | Why not, or why |
| --- | --- |
| Send once the log shows no recent old IDs | An idle or cut-off outbox shows none. |
| Refuse new transfers below level 4 | Safe, but every one of them is then too old for good. |
| Wait for level 4, and then ask the log | It closes only the first way. |
| As well, let the folders race for a marker in the log | It saves some callers a `PUT`, but adds records that nobody asked for, and the loser's transfers are stranded. |
| **As well, send no old ID from level 4 on** | Chosen. A row that missed its turn reads `lost` until its caller gives its time. It then gets the derived ID, and the log decides. |

An upgraded outbox may not have heard that the level has risen. So until it has, its writes look like an old outbox's, and the validators refuse them at level 4. They also hold the level back while they drain, so few miss their turn. A waiting outbox sends nothing, and so holds nothing back.

I first had the outbox wait 15 s for old writes that were admitted just before the level rose. A stalled disk could outlast that. Now the leader lets none of them follow the entry that raises the level, so the outbox asks at once.

## The price

Every merchant's new transfers would wait for the slowest merchant's upgrade. `--old-outboxes-stopped` is the operator's word for the one fact that the program lacks, and it ends the wait. It is off by default, because a wait shows in the status and can be ended at any time, while a second payment cannot be undone.

The log can match an old payment only by its payload, and two transfers may have equal payloads. So a match reads `too_old`, and never `committed`.
