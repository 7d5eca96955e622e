# An untrue `--old-outboxes-stopped` gets a prompt repeat paid twice

It is what remains of [a bug](old-outboxes-stopped-is-believed-against-the-log.md) that was found by a black-box test by a model that had not written the code.

## How it shows

A new outbox is started with that flag while one of 0.4.0 still runs. In one form a transfer waits in the old outbox, which is cut off, and the new one pays its repeat. In the other the new one pays first, and the repeat goes to the old one. The old outbox then pays it again. Without the flag, both forms pay it once.

## Cause

The two outboxes give the transfer different IDs, and validators of 0.4.0 take both.

## Test

`test/known/fixed/untrue-old-outboxes-stopped-pays-a-prompt-repeat-twice.py` shows it, and `--new-first` shows the second form.

## Why it stayed open in 0.6.0

The second payment is made by an outbox of 0.4.0 at validators of 0.4.0, so no code of this release can refuse it. The new outbox could only hold back the first. But until it pays, the old outbox has written nothing since the new one started, so the new one sees the same requests and the same log as if the flag were true. To wait then is to ignore the flag, and every gateway's sales would stop until the slowest gateway has been upgraded. [That is why the flag exists, and is off by default.](../old-and-new-outboxes.md)

By the code there is a third form, which the script does not show. The old outbox has paid, but the log is too busy to search within 3 s, and the repeat comes within 10 s of the transfer's time. Waiting for that search would hold up every new sale of a gateway whose flag is true, which `TestALongLogHoldsUpNoTransferBelowLevel4` forbids.

## Fix

The flag has no effect, and [the upgrade is offline](../outboxes-send-only-on-an-upgraded-log.md). `TestNothingIsSentBeforeTheLogsUpgradeAndNothingFromBeforeItIsPaidAgain` checks it.
