# Checks of the outbox

A model that had not written the code tested [the offline upgrade](outboxes-send-only-on-an-upgraded-log.md) and [the turns after a restore](turns-after-a-restore.md).

## Folders of each release

Each real outbox held 49 waiting transfers and one cancellation when it and its validators were stopped and upgraded. None was paid twice, and each that was not paid was listed as a problem.

| Outbox | Validators | The backlog |
| --- | --- | --- |
| 0.5.0 or 0.6.0 | The same, whether or not they had come from 0.4.0 | Paid, unasked and in order |
| 0.4.0 | 0.4.0 | `lost`, and paid when put again |
| 0.4.0, restarted in the outage | 0.4.0 | `too_old` |
| 0.5.0 with `--old-outboxes-stopped` | 0.4.0 | `too_old`, and so is the cancellation |

The last two cost users something, since only the deleted search could show that these are no repeats. The changelog had not named them. The day's wait needs `upgraded_at`, which only a log founded by 0.4.0 or earlier has. It also hits a gateway that never had an outbox, on such a log's first day.

## What was found

- [A late `DELETE` cancelled a payment that waited for its turn,](bugs/late-delete-cancels-a-payment-that-waits-for-its-turn.md) unreported.
- [A restarted leader](bugs/restarted-leader-sets-the-turns-back.md) and [validators of two releases](bugs/mixed-validators-give-outboxes-different-turns.md) each gave outboxes different turns.
- A restore had no turns at an outbox that had been interrupted in following a growth, so it paid a cancelled sale. `TestARestoreThatInterruptsAGrowthHasItsTurns` checks it.
- A growth after a salvage hid the disorder that the salvage had caused. `TestAGrowthAfterASalvageHidesNoDisorder` checks it.
- In its day of waiting, an empty folder paid a repeat that was dated over a day ahead. [Two cases remain.](bugs/fast-clocks-repeat-at-another-old-folder-pays-twice.md)
- If a leader's clock had been fast at the upgrade, every new transfer got 410 until that date. `TestAnUpgradeThatTheLogDatedInTheFutureBarsNoNewTransfer` checks it.

With the fixes, three outboxes kept 40 final answers and their order in each of three runs, while late `PUT`s and `DELETE`s tried to overturn them. One run killed five leaders, one also had a second restore during the turns, and in one the cancelling outbox was of 0.6.0.

## The adapted tests

- `TestSampleOutboxesStillOpen` let any old row be `lost`, and did not ask whether that was reported. It now names each such row and its state, and requires it in the list, the counts and the problems.
- `full-disks-use-up-the-wait-for-voids` is as strict. Its outage must outlast the whole wait, which was 32 s there and is now 60 s.
- The scripts for the untrue flag, the old backlog and the sale from an upgrade each failed with its mechanism taken out. So did the Go tests of the first two.
- The model's "shows too little" only says that a seed had no payment or no cancellation, and 0.6.0 has that check too.
