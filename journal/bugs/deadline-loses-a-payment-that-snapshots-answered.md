# A deadline lost a payment that snapshots had answered

Found by a black-box test by a model that had not written the code.

## How it showed

Snapshots from before a growth answered 200 for a payment of a gateway with a deadline. The outbox sent it again to the true log, which found it overdue. It became `lost`, and was never paid.

## Cause

A restore exempts all earlier IDs from deadlines, and a growth exempts none. Nor could it, since snapshots answer after the growth, at times that only their writers know.

## Fix

A check-in can ask for the opposite of an expiry. The leader commits the IDs' times as *exempt* for that gateway, beside its floors, and they then stand as after a restore. An outbox asks that for each payment that the grown log lacks, before it sends anything. It asks the same for what it holds as expired, since a new floor for one that snapshots had expired would cover those that they had paid. Such a transfer then gets a void.

The first form let the outbox's own floors cover such a payment, as the same kind of test showed. A question that it had asked in the ended epoch raised them in the new one, so a check-in now names its epoch in `expire_in`. And floors for two other overdue transfers joined across the payment, so an outbox that owes one now has all its waiting transfers exempted. `TestAGrowthRevivesNoExpiredPaymentAndExemptsNone` and `TestAnOverdueTransferBesideAPaymentOfSnapshotsGetsAVoidAndNoFloor` check those.

| Option | Why, or why not |
| --- | --- |
| Exempt all earlier IDs at a growth | The snapshots' payments are later. |
| A mark on the write | It would pass through every format of a write, and a bundle's signature. |
| Pay it under another ID, with no time | It works under a floor too, but see below. |
| **Exempt times, in the command that raises floors** | Chosen. The write path only gains one comparison, for overdue IDs. |

## What remains, and why

A floor wins over an exemption. So the payment is still `lost` if another sender has had a floor raised over its time first. `test/known/bugs/floor-loses-a-payment-that-snapshots-answered.py` shows that.

Take two histories with such a floor. In one, the caller heard the 200. In the other that answer was lost, the repeat got `expired` from another outbox, and the sale was paid under a new reference. The first outbox and the log hold the same in both, so to pay in the first is to pay twice in the second. Only a log that stored each expired ID could tell them apart, which would cost a rush as much as its payments.

The TypeScript client has no such call. A program that resends with it gets `expired`, and so is told.

## Cost

One field in a check-in, and up to six spans for each gateway with a deadline. Exempt times that are within a minute are joined, so another overdue payment between them may commit late, or needs a void.

## Test

`TestADeadlineLosesNoPaymentThatSnapshotsAnswered` failed without the fix. `TestAnExemptionKeepsAChanceButTakesNoFloorBack` and `TestAnExemptPaymentCommitsLateAndAnExpiredOneStillCannot` check the log's side.
