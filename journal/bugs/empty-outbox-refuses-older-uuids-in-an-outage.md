# An empty outbox refused older UUIDs in an outage

## How it showed

An outbox that started on an empty folder during an outage answered 503 for a sale from a moment before.

## Cause

It had to guess the gateway's spelling, and asked the log about the other spellings of any older name.

## Fix

It takes and holds any spelling, and checks its rows once [the log has told it the gateway's](../one-spelling-for-a-gateway.md).

## Test

`TestAnEmptyOutboxHoldsTheUsualSpellingInAnOutage` and the script.
