# A restore brought back revoked keys and removed tokens

It was found by a black-box test by a model that had not written the code.

## How it showed

A key was revoked and an admin token removed after the last backup. After a restore the key wrote, and the token read every record and made itself a successor before the operator could act.

## Cause

A new epoch began with all that the backup knew, and only a running cluster could take rights away.

## Fix

`weir restore` and `weir recover` take rights away before anything runs. If there are several tokens they refuse until `--keep-tokens` names those that stay, so a forgotten one is removed. `--admit-token` keeps no other token unnamed. `--revoke` names gateways, and the refusal asks for it too.

A later test found that `--admit-token` did not keep a founding token that the log already knew. It now does.

The operator's own token is one more witness. If it is not in the backup, tokens have changed since, and a restore asks about a sole token too. At first the configuration's founding token was excused, and a black-box test showed that a second restore then asked nothing. [A narrower excuse](restore-asks-nothing-about-a-later-founding-token.md) failed too.

**A key that the operator does not name still comes back.** So does the backup's only token where no later one is at hand, and the old secret of a name that is kept. The backup holds the same bytes whether or not the key was revoked later, and the cluster that knew is gone. So a restore can only be told, or shut every gateway out until it is told. That would stop all 35,000 to guard against an operator who would give the same answer.

## Test

`TestANewEpochLetsInNobodyWhoWasShutOutLater`. Without the fix the first command is not refused, nor that of `TestARestoreAsksAboutItsOnlyTokenIfTheOperatorHoldsALaterOne`. `restore-brings-back-a-revoked-key.py` and `restore-brings-back-a-removed-token.py` in `test/known/bugs` show what is left.

## What was tried

Dropping all tokens but the operator's would shut out every reader after each restore. A note of revocations beside the data folder is lost with the host, which is when one restores.

## Cost

A script that restores or recovers a log with several tokens needs the flag.
