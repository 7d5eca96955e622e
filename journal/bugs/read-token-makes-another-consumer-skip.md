# Any read token could move any consumer

It was found by a black-box test by a model that had not written the code.

## How it showed

A dashboard's token ran `weir tail --consumer settlement`. The real worker missed ten records, and a trim deleted them.

## Cause

A consumer had no owner.

## Fix

A new consumer names the tokens that may work it, by default the one with its own name. Admins may too. `--allow` replaces the names.

## Test

`TestOnlyTheTokensThatAConsumerNamesMayWorkIt`. The script is `test/known/fixed/read-token-makes-another-consumer-skip.py`.

## What was tried

Binding an added consumer to its first claim was considered, but the dashboard might come first.

## Cost

Level 5. Workers whose token has another name need `--allow` on each new consumer. Those from level 4 stay open until they are given names.
