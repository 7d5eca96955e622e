# A fast clock's repeat at another folder pays twice after an upgrade from 0.4.0 (open)

The author of [the offline upgrade](../outboxes-send-only-on-an-upgraded-log.md) named it, and a model that had not written the code reproduced it.

## How it shows

An outbox of 0.4.0 pays a sale that the caller's clock has dated past the log's upgrade. The repeat is paid again if it reaches the gateway's other old folder. So it is at an empty folder, if the clock was over a day fast and that folder's day of waiting has ended.

## Why an empty folder cannot tell

The old record has a random ID and the payload, and neither the reference nor the time. Take two histories with the same log. In one, the request is a repeat of that record. In the other, it is a new sale with the same payload, or with any payload once the record is trimmed. A folder without the old references sees the same in both, so if it ever pays the new sale, it pays the repeat. The old folder cannot bar the derived ID for it, since 0.4.0 stored no time to derive that from. A longer wait only moves the limit.

## Why the other old folder is not fixed

It could wait for a day like an empty one, if it knew that there was another. We know three ways, and took none.

- Every upgraded folder waits. That stops each gateway's only outbox for a day.
- The operator says that it is the only one. Such a flag was untrue in practice, and paid twice.
- It searches the log for another folder's IDs. That brings back the search that caused a dozen bugs, and is blind where the log has forgotten them.

Release 0.4.0 itself paid such a repeat twice, with any clock, and stopped an outbox that met a stranger's IDs at its start. So a gateway with two old folders already sends each repeat to its own, and must go on doing so for a day.

## Test

`test/known/bugs/fast-clocks-repeat-at-another-old-folder-pays-twice.py` shows the first case. `TestForADayAnEmptyFolderTakesNoNameHoweverFarAheadItIsDated` checks that the second needs a late repeat.
