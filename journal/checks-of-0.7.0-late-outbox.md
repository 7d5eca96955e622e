# Checks of declared spellings, lookups after a growth, and found payments

A model that had not written the code tried these on real processes.

## What was found

- [A transfer was paid after its caller had got 400.](bugs/refused-transfer-is-paid-after-a-declaration.md) It is fixed.
- [A found payment that was put behind a backlog was cancelled after a restore.](bugs/found-payment-that-is-put-behind-a-backlog-is-cancelled.md) It is fixed.
- [A payment that was put at two outboxes passes its earlier ones after a restore.](bugs/repeat-at-another-outbox-passes-earlier-ones-after-a-restore.md) Each sends it as its own, in the first turn. Release 0.6.0 does the same. It is a known issue, and the outbox reports it.
- A growth has no turns, so a found payment that snapshots had answered can pass its earlier ones. That is reported too.

## What held

| Trial | Result |
| --- | --- |
| An outbox of 0.6.0 with about 7,000 waiting UUIDs is upgraded in an outage, beside an empty one. The log is then upgraded and restored. | In the usual spelling, all 8,510 were paid once, with no step. In capitals they waited for each declaration, and no respelled repeat was paid. |
| The spelling changes 50 times under 24 callers, with kills and edges of both releases | No transfer was paid twice, and each that got 200 was paid. |
| Two outboxes pay 4,200 transfers and 30 voids into snapshots from before a growth | All came back once, also through 30 kills. |
| The same, with 300,000 earlier rows and a steady load | No request took over 1.3 s. The lookups had not ended after 150 s, on two cores of a busy machine. |
| Three outboxes look up each other's payments, and a restore follows, with late requests and kills | Every final answer held, and so did each outbox's order. |

## The replaced tests

Two tests now expect a refund before a charge that its outbox had only found. They still demand that the charge is paid, and in an exact order. The manual of 0.6.0 promised that order only after the charge's `PUT`, which two new tests check.

## Found by reading

Both have since been [reproduced and fixed](payments-pass-unpaid-transfers.md).

- An outbox that has lost the answer to one transfer, and heard that of a later one, holds both until the last turn. Another outbox's void could then overturn the later one, which would be reported.
- A found payment that is put while it waits for its turn stays a found one. So its refund could pass it after a second restore.
