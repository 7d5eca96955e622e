# `weir retention` brought back a limit that had been removed

It was found by a black-box test by a model that had not written the code.

## How it showed

With validators of release 0.2.0 behind a proxy, a command that named one limit restored the other, just removed, which then deleted 20 records.

## Cause

Such validators replace both limits, so the command read the other and sent it back. The proxy gave that read to a lagging follower.

## Fix

Until the level has risen, the command demands both limits, and sends back nothing that it has read.

## Test

`TestRetentionSendsBackNoLimitThatItHasRead`, which failed before the fix.

## What was tried

A read barrier was there already, but a proxy can give it to another validator than the read.

## Cost

One more flag to type during an upgrade from 0.2.0.

## Its test today

`TestRetentionKeepsALimitThatADistantValidatorHasYetToHearOf` changes one limit through a validator that lags, and demands that the other stays as the leader has it.
