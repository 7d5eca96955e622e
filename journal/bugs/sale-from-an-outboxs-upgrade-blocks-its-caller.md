# A sale made during an outbox's upgrade from 0.4.0 got no final answer until level 4

Found by a black-box test by a model that had not written the code.

## How it showed

A gateway's only outbox was upgraded ahead of the validators, as the changelog says. A sale that was created while it was stopped read `cancelling` until level 4, which may be days away. A caller that waits for each end stopped there.

## Cause

Since 8832bf66 such a name is barred, and a 410 needed a void, which the log could not yet take.

## Fix

The void only guards against another folder that holds the name. At its first start an upgraded folder now asks whether the log shows another old folder beside it. If not, and `--old-outboxes-stopped` is given, a barred name gets 410 at once.

## Test

`TestASaleFromAnOutboxsUpgradeEndsAtOnceUnlessAnotherFolderMayHoldIt`. The script is `test/known/fixed/sale-from-an-outboxs-upgrade-blocks-its-caller.py`.

## What else was weighed or tried

Paying the sale, as 0.5.0 did, pays twice if it waits in an idle second folder. The 410 is safe even then, since the manual has the caller wait for that folder before it gives a new reference. Below level 4 nothing but the payment itself can take an ID, so a gateway with two working folders has no safe final answer.

## Cost

The sale needs a new reference. The first start asks up to 256 questions. With two old folders the name still reads `cancelling` until level 4: `test/known/bugs/sale-from-two-outboxes-upgrade-has-no-end.py`.
