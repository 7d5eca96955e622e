# A caller with a fast clock had a transfer paid twice in an upgrade

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox of 0.4.0 paid a transfer that its caller had dated three minutes ahead. After the upgrade, its repeat at a new replica was paid again.

## Cause

The bar compares the caller's time with the moment of the upgrade.

## Fix

A transfer that arrives over 10 s before its time shows the wrong clock. The outbox then reads other folders' last old payments, newest first, for up to 20 s. Among names dated within a day of the upgrade, it gives up those with one of these payloads.

## Test

`TestARepeatThatAFastClockHasDatedPastTheUpgradeIsNotPaidAgain`. The script is `test/known/fixed/fast-callers-clock-pays-twice-in-an-upgrade.py`.

## What else was weighed or tried

A repeat that arrives after its own date looks exactly like a new sale with an equal payload. Comparing every name would strand such sales, and delay every gateway, in upgrades where no clock is wrong. So that form stays open: `test/known/bugs/late-repeat-from-a-fast-clock-pays-twice.py`. Refusing times that are ahead would stop callers that work today.

## Cost

A gateway with a wrong clock waits up to 20 s once, and for a day a new sale with an old payload is `too_old`.

## Why the late repeat stays open

A new replica sees the same requests and the same log in two cases: a repeat from a fast clock, and a new sale from a right clock with an earlier sale's payload. An old ID says nothing of its reference, and an old row nothing of its caller's time, so no folder can bar the derived ID either. Turning both down would make a caller who keeps the manual's rule find that payload in the log, and drop an unpaid sale. The promise assumes that a transfer is dated before the upgrade that follows it.
