# Checks of deadlines

A model that had not written the code tried to get an expired ID paid.

## What it found

- [A payment could follow a floor](bugs/payment-follows-a-floor-of-a-first-deadline.md) while the leader had yet to apply a gateway's first deadline. That is fixed.
- The manual did not say that edges need the upgrade first. By its code, an edge of 0.6.0 refuses a question over 4 KiB on gRPC. Behind one, an outbox also kept waiting for transfers with legs that another had paid, and named that as a problem. They settled once the edge was upgraded.
- The manual blamed only a gateway's fast clock for an undone payment that expires after a restore. By the code, validators whose clocks are behind do the same.
- TypeScript's newest-first order had no test. It has one now, which fails if the order is turned round.

## On real processes

Two outboxes, one of them behind an edge, took transfers of many ages, some at both and some with legs. For 28 s the leader was killed, paused and moved, outboxes were killed, and the deadline was changed and removed. Then a backup from halfway was restored. One outbox was away for its turn in two of four runs, and another run began with a rolling upgrade from 0.6.0. Each run had about 4,000 verdicts. All agreed with the log before and after the restore, and nothing was paid twice or in part.

One gateway then flooded a leader that had two cores, while another wrote and asked. All of the other's writes committed.

| The flood | The other's writes, median | Its longest time without fates |
| --- | --- | --- |
| None | 2 ms | 0.06 s |
| 32 connections with 1,000 late writes in each request | 37 ms | 0.18 s |
| 32 connections that ask about 4,096 absent IDs | 51 ms | 0.33 s |
| 4 connections that ask about 4,096 paid IDs | 3 ms | 0.08 s |

## What it did not try

Trims, salvages, growths, wrong clocks and the joining of spans were only read, and left to the simulations. The log was in the page cache. On a cold disk, four long questions at once could overdraw the budget for lookups, and so hold up other gateways' questions for some seconds. Questions that memory answers take no budget at all, and the floods did not run beside a rush.

## Trims, salvages and growths

Another model, which had not written deadlines either, tried those on real processes (`test/operations/deadlines_test.go`), and found nothing wrong.

| After | A paid ID | An expired ID, with the deadline off |
| --- | --- | --- |
| A trim that keeps IDs or forgets them, and a restart | `held`, or `too_old` | Is not paid |
| A salvage that loses records under a floor | Never `expired`, and it commits again | |
| A growth, and a handover to a newcomer | `held` | Is not paid |

The salvage kept its IDs. One that loses them is tested only at the reader.

## Each rule left out

It then left out 20 rules in turn, and ran the quick tests nearest to each. They caught 13. The other seven have now got a test each, or share one, which fails without the rule.

| Left out | Now fails |
| --- | --- |
| A request for floors must be of the leader's epoch. | `TestNoFloorIsRaisedForAnotherEpoch` |
| An ID that a salvage may have lost is `too_old`. | `TestAnIDThatASalvageMayHaveLostIsNotCalledExpired` |
| No fate is given while the floors are ahead of the log. | `TestNoFateIsGivenWhileTheFloorsAreAheadOfTheLog` |
| Only times within a minute are joined. | `TestFloorsFromFastClocksLeaveThePresentOpen`, whose hours had grown with that minute |
| A late payment takes no share or credit. | `TestAnOverduePaymentTakesNoCredit` |
| After a restore an outbox voids what had expired, and sends what it had paid however late. | `TestAnEpochOverturnsNoVerdictOfADeadline` |
