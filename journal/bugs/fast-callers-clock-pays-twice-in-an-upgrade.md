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

A repeat that arrives after its own date looks exactly like a new sale with an equal payload. Comparing every name would strand such sales, and delay every gateway, in upgrades where no clock is wrong. So [that form stays open](late-repeat-from-a-fast-clock-pays-twice.md). Refusing times that are ahead would stop callers that work today.

## Cost

A gateway with a wrong clock waits up to 20 s once, and for a day a new sale with an old payload is `too_old`.
