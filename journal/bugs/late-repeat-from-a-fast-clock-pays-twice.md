# A late repeat of a transfer that a fast clock dated past an upgrade is paid twice

It is what remains of [a bug](fast-callers-clock-pays-twice-in-an-upgrade.md) that was found by a black-box test by a model that had not written the code.

## How it shows

A caller's clock is 40 s fast. An outbox of 0.4.0 pays its transfer, and everything is upgraded within those 40 s. The repeat reaches a new replica after the transfer's date, and is paid again.

## Cause

The bar compares the caller's time with the moment of the upgrade, and only a request that comes before its date shows a wrong clock.

## Test

`test/known/fixed/late-repeat-from-a-fast-clock-pays-twice.py` shows it.

## What was tried

We had `screenFastClocks` compare every name that is dated within a minute after the bar with the last old payments. The script then passed, with a 410. But the change was not kept, for two reasons.

- With every clock right, a new sale of `pay 12.50` one second after the upgrade became `too_old`, because an earlier sale had that payload. Without the change it is paid. Its caller would find that payload in the log, and drop an unpaid sale. So a bug that needs a wrong clock became one that needs no fault.
- Every upgraded outbox searched the log before its first transfer. `TestALongLogHoldsUpNoTransferBelowLevel4` and two other tests of long logs failed.

A clock that is over a minute fast would have been missed too.

## Why it stayed open in 0.6.0

A new replica sees the same requests and the same log in two cases: a repeat from a fast clock, and a new sale from a right clock with an earlier sale's payload. An old ID says nothing of its reference, and an old row nothing of its caller's time, so no folder can bar the derived ID either. Turning both down would make a caller who keeps the manual's rule find that payload in the log, and drop an unpaid sale. The promise assumes that a transfer is dated before the upgrade that follows it.

## Fix

A folder that lacks the old references [takes no new transfer for a day](../outboxes-send-only-on-an-upgraded-log.md) after the log's upgrade, and so need not tell the two cases apart. `TestNoFolderPaysAgainWhatAFastClockHasDatedPastTheUpgrade` checks it. The script now upgrades offline.
