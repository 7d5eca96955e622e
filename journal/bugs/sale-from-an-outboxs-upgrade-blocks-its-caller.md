# A sale made during an outbox's upgrade from 0.4.0 gets 503 until the validators reach level 4, and holds up those behind it

Found by a black-box test by a model that had not written the code. New in 8832bf66: 0.5.0 pays it at once.

A gateway's only outbox is stopped and started on this release with `--old-outboxes-stopped`, ahead of the validators, as the changelog says. One sale is created while it is stopped, as at any busy merchant. The caller sends it and a later sale in one `POST`, and repeats after 503, as it must.

Every try gets 503 `unconfirmed`, neither sale is paid, and the outbox holds no row for them. A caller that puts in order is held likewise. By the code that lasts until level 4, which waits for every other gateway's outbox. The manual's "Its 410 waits for level 4" does not say that an obedient caller stops. By reading, any name older than `--max-age` does the same.

It showed in 2 of 2 runs, and not with `--control` or `--old`.

Cause: `checkUpgrade` now always bars through `Since`, and `turnDown` needs a void.

Fix: below level 4, store such a name as given up and answer 202, so that later ones pass and the status shows it. Or answer 410, since replicas may be added only at level 4. Let the operator say that this is the only old folder, so that these sales are paid.

## Test

`test/known/fixed/sale-from-an-outboxs-upgrade-blocks-its-caller.py` shows it. Since `a8ca12fa` the sale reads `cancelling`, and later ones pass. It still gets no final answer below level 4, and is not paid.

## What was tried

A folder that the log showed to be the only old one answered 410 at once. A replica that had started earlier on an empty folder then paid the name too, so that was undone; see name-that-got-410-in-an-upgrade-is-paid-by-a-new-replica. Below level 4 only a payment can take an ID, and paying is unsafe if an idle old folder holds the sale.

## Why it stayed open in 0.6.0

Below level 4 a folder cannot tell three cases apart. It is the only one. Or the sale waits in another old folder, which will pay it under an old ID. Or it waits in a new replica that started earlier and is cut off. Paying is wrong in the second case, and 410 in the third, and validators of 0.4.0 have nothing that could bar an ID. Only the operator's word could end the wait, so it stays.

## Fix

Validators go first, since [the upgrade is offline](../outboxes-send-only-on-an-upgraded-log.md). The sale then gets its 410 at once, and later ones are paid. The script follows those steps.
