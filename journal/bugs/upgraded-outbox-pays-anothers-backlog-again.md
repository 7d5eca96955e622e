# An upgraded outbox paid another's backlog again

Found by a black-box test by a model that had not written the code.

## How it showed

A transfer waited in the second of two outboxes of 0.4.0. After both were upgraded, its repeat at the first was paid under a derived ID too.

## Cause

`searchOldLog` lowered the bar when the log showed no other folder's IDs. But the log cannot show what another folder has accepted or cancelled.

## Fix

That search is gone. Below level 4 a folder bars every unknown name through its first start.

## Test

`TestAnUpgradedFolderDoesNotPayWhatWaitsInAnotherOldOne`. The script is `test/known/fixed/upgraded-outbox-pays-anothers-backlog-again.py`.

## What else was weighed or tried

An operator's word that there is only one old folder would be another claim that nothing can check.

## Cost

A transfer that was created before the outbox's upgrade, and is first put after it, is `too_old`.
