# A replica that was not told the spelling paid a respelled repeat

## How it showed

A gateway used UUIDs in capitals, and one of its outboxes lacked the flag that said so. That outbox paid two repeats of two, which a database had put in small letters.

## Cause

Each outbox had its own spelling, and nothing compared them.

## Fix

The spelling is [a setting of the gateway, in the log](../one-spelling-for-a-gateway.md), and the flag is gone.

## Test

`TestAnOutboxThatHasNotHeardOfASpellingPaysNoRespelledRepeat`, `TestARespelledRepeatFromAnOutageIsNeitherPaidNorVoided`, `TestAnOutboxWithAnotherSpellingIsRejected` and the script. [Another script](../../test/known/fixed/spelling-lasts-through-an-upgrade-and-a-restore.py) crosses it with an upgrade, edges and a restore.
