# An independent test of the outbox

The aim was to make an outbox pay twice, lose a transfer or misreport one, above all across the upgrade from release 0.4.0.

| Promise | Evidence, on real processes | Result |
| --- | --- | --- |
| No reference is in the log twice, and nothing accepted is stranded | `TestReplicas` in `test/outbox`: three outboxes through kills, wipes, rollbacks, trims, restores, salvages, suspended and rotated keys, and a vouch that loses writes. Callers use UUIDv7s and ULIDs too, and clocks up to a year out. | Held in 12 seeds, with 40,000 transfers and 148,000 answers |
| `cancelled` and `committed` are true of the epoch that they name | The same | Held for voids. Three seeds of four found `committed` for another payload; since the fix, none has. |
| A reference from before the upgrade is never paid again | `upgrade_late_outbox_test.go` in `test/operations`, with release 0.4.0 and a restore to before the upgrade | Broken in the ways below |

Wrong clocks across the upgrade were tried only against the fake log. Not tried: gRPC, a leader whose clock is wrong at the upgrade, and forgotten IDs with three outboxes.

## What it found

| Input | What happened | Fix |
| --- | --- | --- |
| An old outbox holds a transfer from after the log's last write, and the validators are upgraded | The leader never dated the upgrade, so `upgraded_at` was the time of that write, and barred too little. | The leader dates it. |
| An old outbox accepts a transfer at level 4, and the caller repeats it at a replica | Paid twice | Such a row waits for its time, and gets the derived ID. |
| An old copy takes a repeat in an outage, and is upgraded after the validators | Paid twice | Validators answer that one question. |
| A folder first starts under a clock that is an hour slow | Old references were paid again. | The log's time corrects the first start. |
| The clock is a year fast at the first start, or ever was under 0.4.0 | Every new transfer was `too_old` for a year. | A first start cannot lie in the future. |
| An empty folder gets a transfer that waits in an old one, on a log with no old IDs | It paid what the old one would pay too. | Only a migrated folder may rely on the search. |
| A caller's clock is 30 s ahead, and its old transfer is pruned | It was accepted again. | Pruning bars a minute more, even past the first start. |
| A `PUT` follows a `DELETE` whose void loses, or the winner is trimmed | 200 `committed`, though the log holds another payload | The payload is stored, and compared by repeating the write. |
| An old name is put while the log is down | A final 410, even if the log holds it | 503 `unconfirmed` |

One seed of fourteen answered `lost`, which the test had ruled out. A restore had undone a void, another outbox's payment had overtaken it, and a second restore had undone that. The answer was true, and the transfer was paid once. Keeping cancelled payloads avoided it, but a cancellation then freed no room. So both this test and the model allow `lost` after exactly that history. The model also allows it for a payment that was undone after its own folder had a short `Keep`. An outbox that dropped every payload at its commit then failed 16 seeds of 24.

The test of an upgrade under load had once ended with 1,019 transfers waiting. Its bound leaves a validator 40 writes, but the pace named 8,000 a second, so each burst met a refusal and a pause. It drained 115 a second, and release 0.4.0 drained 110 to 170, both on busy cores. Its 6,000 transfers thus needed 53 s of the 60 allowed, so it now waits for each thousand in turn. Sending nothing more behind a refusal gained no more than the noise, and was dropped.

## What an old outbox accepts at level 4

It stored no time, so the derived ID cannot be worked out.

| Option | Why not, or why |
| --- | --- |
| Send it under its old ID | Any other outbox pays it again. |
| Each folder announces itself with a void, and the row is held only if there is another | Every gateway gets a record that nobody asked for, and a restore can undo it. |
| **Call it `lost` until the caller gives its time** | Chosen. Callers already know that state, and the status shows it. It costs a late upgrader one more `PUT` for each. |

## What no design can close

- **A caller dates an old transfer after the upgrade,** and repeats it at a folder that lacks it. That request is byte for byte a new transfer's. A margin only moves the line, and turns down as many new transfers.

One transfer at both an old outbox and a new one was first listed here too. That was wrong: [the new one now waits](old-and-new-outboxes.md).
