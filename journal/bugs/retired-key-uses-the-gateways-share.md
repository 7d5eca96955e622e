# Writes under a retired key used up the gateway's share

Found by a black-box test by a model that had not written the code.

## How it showed

A process went on sending with the old key during a rush, and a third of the gateway's own writes were refused `over_share`.

## Cause

The same as in [the other find with a retired key](retired-key-starves-its-gateway.md).

## Fix

Retired keys have a bucket of their own.

## Test

`TestARetiredKeyCannotUseUpItsGatewaysShare`, which failed without the fix.

## What else was weighed

See the other find.

## Cost

Such writes still make the leader commit empty entries, since only a commit shows that it may say `retired_key`.
